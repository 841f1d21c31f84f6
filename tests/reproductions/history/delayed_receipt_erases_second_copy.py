#!/usr/bin/python3
"""Promises B4, S3 and O5: an acknowledged flow survives the loss of one host while the repair gauges are 0.

The receiver of a `finish_late` coflow is cut off from the lead until 4.3 s after the deadline. In the last
0.5 s of that, its datagrams to the sender are delayed by 1.5 s, so that later ones overtake them. The coflow
finishes, and both `Send`s succeed. Later, with all gauges at 0, the receiver loses its disk. With --control,
those datagrams are dropped instead of delayed.
"""

import asyncio
import socket
import struct

import support

LEAD, RECEIVER, SENDER = 0, 1, 5
TIMEOUT_SECONDS = 2
DELAY_SECONDS = 1.5
ETH_P_IP = 0x0800


async def delay_link(source, destination, duration):
    """Sends each datagram of the next `duration` seconds after DELAY_SECONDS. The firewall drops the original."""
    loop = asyncio.get_running_loop()
    ports = struct.pack("!HH", support.BASE_PORT + source, support.BASE_PORT + destination)
    output = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW)

    def schedule_packet(capture):
        packet = capture.recv(65535)
        if packet[9] == socket.IPPROTO_UDP and packet[20:24] == ports:
            packet = packet[:26] + bytes(2) + packet[28:]  # The UDP checksum was offloaded.
            loop.call_later(DELAY_SECONDS, output.sendto, packet, ("127.0.0.1", 0))

    with socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM) as capture:
        capture.bind(("lo", ETH_P_IP))
        loop.add_reader(capture, schedule_packet, capture)
        await asyncio.sleep(duration)
        loop.remove_reader(capture)


async def run_scenario(cluster, options):
    await cluster.start_cluster(6)
    partition = [(LEAD, RECEIVER), (RECEIVER, LEAD)]
    cluster.set_link_faults("dropped", partition)
    flows = [[flow_id, RECEIVER, SENDER] for flow_id in range(2)]
    coflow = await cluster.create_coflow(LEAD, 1, flows, timeout=TIMEOUT_SECONDS, finish_late=True)
    support.require("error" not in await coflow.start_call(LEAD, "open"), "open failed")
    sends = [coflow.start_send(SENDER, 0, RECEIVER)]
    await asyncio.sleep(TIMEOUT_SECONDS + 3.8)
    cluster.set_link_faults("dropped", partition + [(RECEIVER, SENDER)])
    await (asyncio.sleep(0.5) if options.control else delay_link(RECEIVER, SENDER, 0.5))
    cluster.set_link_faults("dropped", [])
    sends.append(coflow.start_send(SENDER, 1, RECEIVER))
    for future in sends:
        send = await support.wait_for_call(future, 10)
        print("send:", support.describe_result(send))
        support.require("error" not in send, "a Send failed")

    await asyncio.sleep(12)
    support.require(await cluster.wait_for_repair(30) == {}, "the repair gauges are not 0")
    print("held_copies:", [(await cluster.get_metrics(h))["held_copies"] for h in cluster.hosts])
    await cluster.stop_node(RECEIVER)
    cluster.replace_disk(RECEIVER)
    await cluster.start_node(RECEIVER)
    read = await support.wait_for_call(coflow.start_call(RECEIVER, "read"), 30)
    print("read:", support.describe_result(read))
    if "error" in read:
        return [f"one lost disk has lost an acknowledged flow: {read['message']}"]
    return []


support.run_scenario(run_scenario, support.create_parser(__doc__))
