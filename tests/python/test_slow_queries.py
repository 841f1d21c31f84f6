"""The tools name a planted cause of slow queries, and its host."""

import json
import os
import pathlib
import re
import subprocess
import sys
import time

import pytest
from conftest import wait_until

SCRIPT_PATH = pathlib.Path(__file__).parents[2] / "lab/diagnosis/plant_cause.py"
TIMEOUT = 60


@pytest.mark.parametrize("replica_count", [1, 2])
@pytest.mark.parametrize(
    "cause", ["slow_handler", "full_queue", "slow_link", "paused_host", "slow_caller"]
)
def test_peers_names_the_planted_cause(build_directory, cluster_directory, cause, replica_count):
    directory_option = f"--directory={cluster_directory}/planted"
    command = [sys.executable, SCRIPT_PATH, "run", directory_option, f"--cause={cause}"]
    command += [f"--build-directory={build_directory}", f"--replica-count={replica_count}"]
    command += ["--shard-count=4", "--rate=20", f"--seed={replica_count}"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as script:
        try:
            socket_path = script.stdout.readline().strip().removeprefix("export COFLOW_SOCKET=")
            assert "is planted" in script.stdout.readline()
            reveal_command = [sys.executable, SCRIPT_PATH, "reveal", directory_option]
            answer = json.loads(subprocess.check_output(reveal_command))

            def is_cause_named():
                peers_command = [build_directory / "bin/coflow", "peers", "--service=search"]
                output = subprocess.check_output(
                    [*peers_command, "--json"], env={**os.environ, "COFLOW_SOCKET": socket_path}
                )
                outliers = [(row["host"], row["cause"]) for row in json.loads(output)["outliers"]]
                print(outliers)
                return (answer["host"], cause) in outliers

            wait_until(is_cause_named)
        finally:
            script.terminate()


@pytest.mark.parametrize(
    "options, expected_text",
    [([], "link is shaped to 100 Mbps"), (["--no-shaping", "--link-mbps=400"], "not shaped, but")],
)
def test_cluster_up_says_how_it_limits_the_links(
    build_directory, cluster_directory, options, expected_text
):
    command = [build_directory / "bin/coflow", "cluster"]
    directory_option = f"--directory={cluster_directory}/local"
    try:
        up_command = [*command, "up", directory_option, "--hosts=2", *options]
        assert expected_text in subprocess.check_output(up_command, text=True)
    finally:
        subprocess.run([*command, "down", directory_option], check=True)


def explain_gather(cluster, coflow_id):
    """Returns the text and the JSON."""
    text, json_text = (
        cluster.run_cli(0, "explain", str(coflow_id), *flags).stdout for flags in ([], ["--json"])
    )
    return text, json.loads(json_text)


@pytest.mark.parametrize("shards", [[], [1, 2]], ids=["by_id", "by_host"])
def test_explain_names_a_slow_handler_by_its_shard_id(cluster, lead, senders, shards):
    senders[0].serve("search", lambda request: b"hits", shard_ids=[40])
    senders[1].serve("search", lambda request: time.sleep(2) or b"hits", shard_ids=[41])
    gather = lead.gather("search", shards, shard_ids=[40, 41], timeout=TIMEOUT, coflow_id=7)
    assert gather.wait().reply_count == 2
    text, outcome = explain_gather(cluster, 7)
    assert (outcome["last_reply"]["id"], outcome["typical_reply"]["id"]) == (41, 40)
    assert outcome["last_reply"]["handler_time_ms"] >= 2000
    assert re.search(r"^  last +41 +host2 ", text, re.MULTILINE)
    assert "Shard 41 on host2" in text and "was spent in the handler on host2" in text


def test_explain_does_not_call_the_retries_of_a_slow_handler_losses(cluster, lead, senders):
    requests = []
    senders[0].serve("search", requests.append)
    lead.gather("search", [1], timeout=3, coflow_id=7).wait()
    wait_until(lambda: cluster.run_cli(0, "explain", "7").returncode == 0)
    text, outcome = explain_gather(cluster, 7)
    assert outcome["retry_count"] > 0 and outcome["loss_count"] == 0
    assert "none proved a loss" in text and "the handler was still running" in text
