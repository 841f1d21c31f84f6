#!/bin/bash
# Prints coflow(1), as roff, from the help of every subcommand, so that the two cannot disagree.
# Usage: generate_coflow_page.sh COFLOW_PROGRAM
set -euo pipefail
program=$1

# Prints the help of the given subcommand, then that of each of its own subcommands.
print_help() {
  local help subcommand
  help=$("$program" "$@" --help)
  (($# == 0)) || echo ".SS coflow $*"
  echo .nf
  fold --spaces --width=200 <<<"${help//"$program"/coflow}" |
    sed 's/\\/\\e/g; s/-/\\-/g; s/^/\\\&/'
  echo .fi
  (($# > 0)) || echo .SH COMMANDS
  grep -q '^Usage:.*SUBCOMMAND' <<<"$help" || return 0
  while read -r subcommand; do
    print_help "$@" "$subcommand"
  done < <(sed -nE '/^(Examples?|Exit)/,$d; s/^  ([a-z][a-z-]*)  +[A-Z].*/\1/p' <<<"$help")
}

cat <<ROFF
.TH COFLOW 1 "" "$("$program" --version)"
.SH NAME
coflow \\- send, receive and inspect deadline coflows
.SH DESCRIPTION
ROFF
print_help
cat <<'ROFF'
.SH ENVIRONMENT
.TP
.B COFLOW_SOCKET
The daemon's socket, instead of /run/coflow/coflowd.sock.
.SH SEE ALSO
.BR coflowd (8),
.I /usr/share/doc/coflow/docs/cli.md
ROFF
