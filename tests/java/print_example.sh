#!/bin/bash
# Prints the first program of docs/java.md.
awk '/^```/ && is_in_program { exit } is_in_program; /^```java/ { is_in_program = 1 }' \
  "$(dirname "$0")/../../docs/java.md"
