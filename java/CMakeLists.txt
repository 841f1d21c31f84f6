if(NOT COFLOW_BUILD_JAVA)
  return()
endif()

find_package(Java 17 REQUIRED COMPONENTS Development)
file(REAL_PATH ${Java_JAVAC_EXECUTABLE} javac_path)
cmake_path(SET JAVA_HOME NORMALIZE ${javac_path}/../..)
find_package(JNI REQUIRED COMPONENTS JVM GLOBAL)

# A jar in build/java of the sources in and below the current directory. The other arguments are
# those of add_jar.
function(coflow_add_jar name output_name)
  include(UseJava) # It sets variables that add_jar needs in the caller's directory.
  set(CMAKE_JAVA_COMPILE_FLAGS --release 17 -encoding UTF-8 -g -Werror -Xlint:all,-path,-try)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.java)
  add_jar(${name} SOURCES ${sources} OUTPUT_NAME ${output_name}
    OUTPUT_DIR ${PROJECT_BINARY_DIR}/java ${ARGN})
endfunction()

coflow_add_jar(coflow_jar coflow GENERATE_NATIVE_HEADERS coflow_jni_headers)

file(GLOB native_sources CONFIGURE_DEPENDS native/*.cc)
add_library(coflow_jni MODULE ${native_sources})
set_target_properties(coflow_jni PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/java
  CXX_VISIBILITY_PRESET hidden INSTALL_RPATH $ORIGIN/..)
target_link_libraries(coflow_jni PRIVATE coflow::coflow coflow_jni_headers JNI::JNI)
add_custom_target(coflow_java DEPENDS coflow_jar coflow_jni)

# Debian's policy asks for a jar with the version in its name, and a link without it.
set(installed_name coflow-${PROJECT_VERSION}.jar)
file(MAKE_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR}/link)
file(CREATE_LINK ${installed_name} ${CMAKE_CURRENT_BINARY_DIR}/link/coflow.jar SYMBOLIC)
install(FILES ${PROJECT_BINARY_DIR}/java/coflow.jar RENAME ${installed_name}
  DESTINATION ${CMAKE_INSTALL_DATADIR}/java)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/link/coflow.jar DESTINATION ${CMAKE_INSTALL_DATADIR}/java)
install(TARGETS coflow_jni DESTINATION ${CMAKE_INSTALL_LIBDIR}/jni)
