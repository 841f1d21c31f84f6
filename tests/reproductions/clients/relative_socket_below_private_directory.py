#!/usr/bin/python3
"""A21: a job that connected by a relative socket path must reconnect after a daemon restart.

The job runs as another user, as under `sudo -u`. It may access its working directory and the
socket, but not a parent of that directory. In the control, it may access the parent too.
"""

import subprocess

import support

JOB_SOURCE = r"""
#include <coflow/coflow.h>
#include <stdio.h>
#include <unistd.h>

int main(void) {
  coflow_client* client;
  uint16_t host;
  coflow_spec spec;
  const coflow_expected_flow flow = {0};
  if (setuid(1234) != 0 || coflow_connect("host0.sock", &client) != COFLOW_OK) return 2;
  puts(coflow_find_host(client, "host1", &host) == COFLOW_OK ? "ok" : coflow_get_error_message());
  fflush(stdout);
  getchar();
  const coflow_error error = coflow_create_spec(client, 1, 1000000000, 1, 0, &flow, 1, &spec);
  puts(error == COFLOW_OK ? "ok" : coflow_get_error_message());
  return 0;
}
"""


def run_scenario(cluster, is_control):
    program = cluster.compile_program("job.c", JOB_SOURCE)
    working_directory = cluster.directory / "work"
    working_directory.mkdir(0o755)
    cluster.directory.chmod(0o755 if is_control else 0o700)
    cluster.stop_host(0)
    old_path, new_path = cluster.get_socket_path(0), str(working_directory / "host0.sock")
    cluster.cluster_file.write_text(cluster.cluster_file.read_text().replace(old_path, new_path))
    cluster.get_socket_path = lambda host: new_path
    cluster.start_host(0)
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    job = cluster.start_process([program], cwd=working_directory, **pipes)
    results = {"coflow_find_host": job.stdout.readline().strip()}
    support.require(results["coflow_find_host"], "the job could not connect")
    cluster.stop_host(0)
    cluster.start_host(0)
    support.wait_until(job.poll, 3)
    results["coflow_create_spec, 3 s after the restart"] = job.communicate("\n", 30)[0].strip()
    return [f"{call}: {result}" for call, result in results.items() if result != "ok"]


if __name__ == "__main__":
    support.run_reproduction(run_scenario, __doc__)
