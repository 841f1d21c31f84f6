coflow_add_test(promises_test STARTS_FIRST coflow_sim)

# A wall-clock step cannot change an outcome if the core links no clock.
add_test(NAME FieldFailureTest.CoreReadsNoClock COMMAND sh -c
  [[symbols=$("$0" -uC "$@") && ! echo "$symbols" | grep -E 'clock::now| (clock_get)?time(ofday)?$| gettimeofday$']]
  ${CMAKE_NM} $<TARGET_FILE:coflow_core> $<TARGET_FILE:coflow_sched>)
