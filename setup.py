"""Builds the extension module with CMake. The system packages are in docs/installation.md."""

import os
import pathlib
import re
import subprocess
import sys

from setuptools import Extension, setup
from setuptools.command.build_ext import build_ext

SOURCE_DIRECTORY = pathlib.Path(__file__).resolve().parent


def read_version() -> str:
    text = (SOURCE_DIRECTORY / "CMakeLists.txt").read_text()
    return str(re.findall(r"project\(coflow VERSION (\S+)", text)[0])


class CMakeBuild(build_ext):
    def build_extension(self, ext: Extension) -> None:
        build_directory = pathlib.Path(self.build_temp)
        options = [
            "-DCOFLOW_BUILD_TESTS=OFF",
            "-DCOFLOW_BUILD_PYTHON=ON",
            "-DCMAKE_UNITY_BUILD=ON",
            f"-DPython_EXECUTABLE={sys.executable}",
        ]
        job_count = os.environ.get("CMAKE_BUILD_PARALLEL_LEVEL", str(len(os.sched_getaffinity(0))))
        subprocess.run(
            ["cmake", "-S", SOURCE_DIRECTORY, "-B", build_directory, *options], check=True
        )
        subprocess.run(
            ["cmake", "--build", build_directory, "--target", "coflow_python", "-j", job_count],
            check=True,
        )
        destination = pathlib.Path(self.get_ext_fullpath(ext.name))
        self.mkpath(str(destination.parent))
        self.copy_file(str(build_directory / "python/coflow" / destination.name), str(destination))


setup(
    version=read_version(),
    package_dir={"": "python"},
    packages=["coflow", "coflow.dask"],
    package_data={"coflow": ["py.typed", "*.pyi"]},
    ext_modules=[Extension("coflow._native", sources=[])],
    cmdclass={"build_ext": CMakeBuild},
    options={"build": {"build_base": "build-wheel"}},
)
