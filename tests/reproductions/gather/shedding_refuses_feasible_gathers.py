#!/usr/bin/python3
"""K20: shedding refuses gathers that would be on time.

The simulator runs three seeds of the performance campaign with and without shedding. In 9359, gathers
come in bursts, at 53% of the capacity of CPUs that lose up to 47% of their time. In 9369, 83% are on
time without shedding, and in 21015, 41%. The control runs a seed without a bottleneck.
"""

import json
import subprocess

import support

MAX_LOSS_PERCENT = 3


def check_seed(arguments, seed):
    command = [f"{arguments.build_directory}/bin/coflow", "sim", "--json"]
    command += ["--alternatives=shedding-off", f"--performance-campaign={seed}:1"]
    output = subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout
    results = json.loads(output.splitlines()[0])["results"]
    shed, unshed = results["defaults"], results["shedding-off"]
    refused_count = shed["miss_reasons"].get("refused", 0)
    loss = 100 * (unshed["on_time"] - shed["on_time"]) / shed["offered"]
    return refused_count > 0 and loss > MAX_LOSS_PERCENT, (
        f"seed {seed}: of {shed['offered']} gathers, {refused_count} were refused and {shed['on_time']} were on "
        f"time; without shedding, {unshed['on_time']} were"
    )


def check_promise(arguments):
    seeds = [9362] if arguments.control else [9359, 9369, 21015]
    failures, descriptions = zip(*(check_seed(arguments, seed) for seed in seeds))
    return any(failures), ". ".join(descriptions)


support.run_reproduction(check_promise, __doc__)
