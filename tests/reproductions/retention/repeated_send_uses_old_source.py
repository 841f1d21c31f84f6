#!/usr/bin/python3
"""S2, S17: a repeated Send is bound to the source of an earlier Send that has already ended.

Four hosts with default settings. The receiver is killed, so a Send of a file ends with
outcome_unknown. The job may now change that file, and truncates it. It repeats the Send as S17
requires, from an intact source, and the receiver restarts.

  --attempt identical  The second source has the same bytes. The Send must succeed.
  --attempt other      It has other bytes. `conflict` is right only if the first is accepted.

With --control, the first file is not truncated.
"""


import support

LEAD, RECEIVER, SENDER = 0, 1, 2


def check_promise():
    import coflow

    first_payload = support.generate_payload(0, 8_000_000)
    second_payload = support.generate_payload(int(arguments.attempt == "other"), 8_000_000)
    with support.Cluster(arguments.build_directory, 4) as cluster:
        cluster.start_hosts()
        first_path, second_path = cluster.directory / "first", cluster.directory / "second"
        first_path.write_bytes(first_payload)
        second_path.write_bytes(second_payload)
        lead, sender = cluster.get_client(LEAD), cluster.get_client(SENDER)
        flows = [coflow.ExpectedFlow(0, RECEIVER)]
        spec = lead.create_spec(1, flows, timeout=2, finish_late=True)
        lead.open(spec, flows)
        cluster.kill_host(RECEIVER)
        try:
            sender.send_file(spec, 0, first_path, RECEIVER).wait(30)
            raise support.SetupError("a Send to a killed receiver succeeded")
        except coflow.OutcomeUnknownError:
            support.print_step("the first Send has ended with outcome_unknown")
        if not arguments.control:
            first_path.write_bytes(b"")
        handle = sender.send_file(spec, 0, second_path, RECEIVER)
        sender.list_hosts()  # Requests are ordered, so the daemon has the Send after this returns.
        cluster.start_host(RECEIVER)
        try:
            handle.wait(30)
        except coflow.ConflictError as error:
            if support.wait_until(lambda: lead.get_status(spec).finished_late, 10):
                return False, "the second Send got conflict, and the first attempt was accepted"
            return True, f"the Send got conflict, but no attempt was accepted: {error}"
        except coflow.DataLossError as error:
            return True, f"the Send of an intact source failed with data_loss: {error}"
        return False, "the repeated Send succeeded"


arguments = support.parse_arguments(
    __doc__,
    lambda parser: parser.add_argument(
        "--attempt", choices=["identical", "other"], default="identical"
    ),
)
support.run_reproduction(check_promise)
