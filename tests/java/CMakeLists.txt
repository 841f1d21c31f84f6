if(NOT COFLOW_BUILD_JAVA)
  return()
endif()

find_file(JUNIT_API_JAR junit-jupiter-api.jar PATHS /usr/share/java REQUIRED)
cmake_path(GET JUNIT_API_JAR PARENT_PATH junit_directory)
set(jars junit-jupiter-api junit-jupiter-engine junit-platform-commons junit-platform-console
  junit-platform-engine junit-platform-launcher junit-platform-reporting apiguardian-api opentest4j
  opentest4j-reporting-events opentest4j-reporting-schema picocli)
list(TRANSFORM jars REPLACE "(.+)" "${junit_directory}/\\1.jar")
list(APPEND jars ${COFLOW_LUCENE_JARS})
coflow_add_jar(java_tests_jar tests INCLUDE_JARS coflow_jar lucene_example_jar ${jars})

set(directory ${PROJECT_BINARY_DIR}/java)
add_library(resource_usage MODULE resource_usage.c)
set_target_properties(resource_usage PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${directory})
target_link_libraries(resource_usage PRIVATE JNI::JNI)
string(JOIN : class_path ${directory}/coflow.jar ${directory}/lucene-example.jar
  ${directory}/tests.jar ${jars})
set(java ${Java_JAVA_EXECUTABLE} -Xcheck:jni -XX:+UseG1GC -Xmx256m -cp ${class_path}
  -Djava.library.path=${directory} -Dcoflowd=$<TARGET_FILE:coflowd>)
file(GLOB test_files CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *Test.java)
foreach(test_file IN LISTS test_files)
  cmake_path(GET test_file STEM test_class)
  add_test(NAME Java.${test_class} COMMAND ${java} org.junit.platform.console.ConsoleLauncher
    --disable-banner --disable-ansi-colors --fail-if-no-tests --select-class ${test_class})
endforeach()
add_test(NAME Java.Soak COMMAND ${java} Soak 10)
add_test(NAME Java.FullHeapSoak COMMAND ${java} -Xmx32m FullHeapSoak 5)
add_test(NAME Java.RunsFromInstallation COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check_install.sh
  ${PROJECT_BINARY_DIR})

# -Xcheck:jni only prints some of its findings.
get_directory_property(tests TESTS)
set_tests_properties(${tests} PROPERTIES TIMEOUT ${COFLOW_TEST_TIMEOUT}
  FAIL_REGULAR_EXPRESSION "in native method|JNI local refs|Calling other JNI functions")
