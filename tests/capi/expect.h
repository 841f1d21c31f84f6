/* The assertions of the C tests. */
#pragma once

#include <coflow/coflow.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#define EXPECT(condition) check_condition((condition), #condition, __LINE__)
#define EXPECT_OK(call) EXPECT((call) == COFLOW_OK)
#define EXPECT_ERROR(call, code, text) \
  EXPECT((call) == (code) && strstr(coflow_get_error_message(), (text)) != NULL)

static inline void check_condition(int is_true, const char* text, int line) {
  if (is_true) return;
  fprintf(stderr, "line %d: expected %s; latest error: %s\n", line, text,
          coflow_get_error_message());
  exit(1);
}
