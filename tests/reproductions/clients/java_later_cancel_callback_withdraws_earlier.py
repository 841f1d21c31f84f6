#!/usr/bin/python3
"""Q8 and J5: a cancelled request runs the cancel callback that stops its work.

A handler defers its request. Its first cancel callback stands for stopping the work, and its second
one fails the request. The first must run. The control adds the callbacks in the opposite order.
"""

import binding_programs
import support

REQUEST_COUNT = 10
SOURCE = """
import coflow.*;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;

public class TwoCallbacks {
  public static void main(String[] arguments) throws Exception {
    boolean isControl = Boolean.parseBoolean(arguments[1]);
    Client client = Client.connect(Path.of(arguments[0]));
    AtomicInteger runningCount = new AtomicInteger();
    client.serve("search", new ServeOptions().shardIds(0), request -> {
      runningCount.incrementAndGet();
      Runnable stopWork = runningCount::decrementAndGet;
      Runnable answer = () -> request.fail(ErrorCode.MISSED, "the request was cancelled");
      request.addCancelCallback(isControl ? answer : stopWork);
      request.addCancelCallback(isControl ? stopWork : answer);
    });
    System.out.println("serving");
    System.in.read();
    Thread.sleep(1000);
    System.out.println(runningCount.get());
  }
}
"""


def run_scenario(cluster, is_control):
    command = binding_programs.compile_java(cluster, "TwoCallbacks", SOURCE)
    caller = cluster.connect_client(0)
    job = binding_programs.start_program(cluster, command, cluster.get_socket_path(1), is_control)
    support.require(job.stdout.readline() == "serving\n", "the Java program did not start")
    for _ in range(REQUEST_COUNT):
        caller.gather("search", shard_ids=[0], timeout=0.3).wait()
    job.stdin.close()
    running_count = int(job.stdout.readline())
    message = f"the first callback did not run for {running_count} of {REQUEST_COUNT} requests"
    return [message] if running_count else []


if __name__ == "__main__":
    support.run_reproduction(run_scenario, __doc__, host_count=2)
