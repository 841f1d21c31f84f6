#!/usr/bin/python3
"""O1: reused_id_without_facts_never_catches_up, in a cluster that shrinks from three hosts to one."""

from functools import partial

from reused_id_without_facts_never_catches_up import check_new_host
from support import run_scenario

run_scenario(partial(check_new_host, host_count=3), __doc__, "allow_single_copy = true")
