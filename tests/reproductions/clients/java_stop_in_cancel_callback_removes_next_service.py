#!/usr/bin/python3
"""J6 and S1: a `stopServing` that has returned does not stop a later registration.

A cancel callback calls `stopServing`, answers its request and opens a latch. The main thread then
serves the same service again, which must answer. In the control, the handler calls `stopServing`.
"""

import time

import binding_programs
import support

ROUND_COUNT = 40
SOURCE = """
import coflow.*;
import java.nio.file.Path;
import java.util.concurrent.CountDownLatch;

public class ServeAfterStop {
  public static void main(String[] arguments) throws Exception {
    boolean isControl = Boolean.parseBoolean(arguments[1]);
    Client client = Client.connect(Path.of(arguments[0]));
    for (int round = 0; round < Integer.parseInt(arguments[2]); ++round) {
      String service = "search" + round;
      CountDownLatch isStopped = new CountDownLatch(1);
      client.serve(service, new ServeOptions().shardIds(0), request -> {
        Runnable stop = () -> {
          client.stopServing(service);
          request.fail(ErrorCode.MISSED, "the service has stopped");
          isStopped.countDown();
        };
        if (isControl) {
          stop.run();
        } else {
          request.addCancelCallback(stop);
        }
      });
      System.out.println("serving");
      isStopped.await();
      try {
        client.serve(
            service, new ServeOptions().shardIds(0), request -> request.reply(new byte[1]));
      } catch (CoflowException error) {
        // "The service was stopped before its registration", which the caller's gather shows.
      }
    }
    System.out.println("done");
    System.in.read();
  }
}
"""


def run_scenario(cluster, is_control):
    command = binding_programs.compile_java(cluster, "ServeAfterStop", SOURCE)
    caller = cluster.connect_client(0)
    arguments = cluster.get_socket_path(1), is_control, ROUND_COUNT
    job = binding_programs.start_program(cluster, command, *arguments)
    services = [f"search{index}" for index in range(ROUND_COUNT)]
    for service in services:
        line = job.stdout.readline()
        support.require(line == "serving\n", f"the Java program printed {line!r}")
        caller.gather(service, shard_ids=[0], timeout=0.2).wait()
    line = job.stdout.readline()
    support.require(line == "done\n", f"the Java program printed {line!r}")
    time.sleep(1)
    stopped_services = [
        service
        for service in services
        if caller.gather(service, shard_ids=[0], timeout=1).wait().reply_count == 0
    ]
    message = f"{len(stopped_services)} of {ROUND_COUNT} new registrations do not answer"
    return [message] if stopped_services else []


if __name__ == "__main__":
    support.run_reproduction(run_scenario, __doc__, host_count=2)
