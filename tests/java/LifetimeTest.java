import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coflow.Client;
import coflow.CoflowException;
import coflow.EmbeddedOptions;
import coflow.ErrorCode;
import coflow.GatherOptions;
import coflow.Reply;
import coflow.Request;
import coflow.ServeOptions;
import coflow.SharedPayload;
import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;

/** Starts and ends clients, and uses objects after the native ones are gone. */
class LifetimeTest extends ClusterFixture {
  private static final int EXIT_STATUS = 7;

  private static void waitUntilClosed(Client client) throws Exception {
    waitUntil(() -> {
      try {
        return client.getHostId() < 0;
      } catch (CoflowException error) {
        return error.getCode() == ErrorCode.UNAVAILABLE;
      }
    });
  }

  @Test
  void embeddedNodesCallAndServe() throws Exception {
    try (Client listed = cluster.startEmbedded(3);
         Client joiner = Client.joinCluster(
             cluster.createJoinOptions().name("java-joiner").rack("r").zone("z").linkMbps(1000))) {
      listed.serve(
          SERVICE, new ServeOptions().shardIds(1), request -> request.reply(encode("hit")));
      joiner.serve(
          SERVICE, new ServeOptions().shardIds(2), request -> request.reply(encode("hit")));

      for (Client client : List.of(caller, listed, joiner)) {
        assertEquals(2, gatherUntilComplete(client, createOptionsById(1, 2)).getReplies().size());
      }
      assertEquals(3, caller.findHost("host3"));
      assertEquals(joiner.getHostId(), joiner.findHost("java-joiner"));
    }
    cluster.startEmbedded(3).close(); // The first node has released its port.
  }

  @Test
  void failedStartNamesItsCause() {
    Path missing = Path.of("/nonexistent/file");
    assertError(ErrorCode.UNAVAILABLE, missing.toString(),
        assertThrows(CoflowException.class, () -> Client.connect(missing)));
    assertTrue(assertThrows(
        CoflowException.class, () -> Client.startEmbedded(new EmbeddedOptions(missing, "0")))
                   .getMessage()
                   .contains(missing.toString()));
  }

  @Test
  void objectsStayUsableAfterClose() throws Exception {
    BlockingQueue<Request> requests = serveIntoQueue();
    var answeredFuture = caller.gather(createOptions().request(encode("query")));
    Request answered = requests.take();
    answered.reply(encode("first"));
    answered.reply(encode("second"));
    ByteBuffer payload = answeredFuture.get().getReplies().get(0).getPayload();
    var runningFuture = caller.gather(createOptions());
    Request unanswered = requests.take();
    assertError(ErrorCode.INVALID_ARGUMENT, "parent",
        getFailure(server.gather(createOptions().parent(answered))));

    caller.close();
    server.close();
    System.gc();

    assertError(ErrorCode.UNAVAILABLE, "", getFailure(runningFuture));
    assertError(ErrorCode.UNAVAILABLE, "closed",
        getFailure(server.gather(createOptions().parent(unanswered))));
    assertError(ErrorCode.UNAVAILABLE, "closed",
        assertThrows(CoflowException.class, () -> server.stopServing(SERVICE)));
    for (Request request : List.of(answered, unanswered)) {
      request.addCancelCallback(() -> {});
      request.reply(encode("late"));
      request.fail(ErrorCode.INTERNAL, "late");
      assertTrue(request.isCancelled());
    }
    assertEquals("query", decode(answered.getPayload()));
    assertEquals("first", decode(payload));
  }

  @Test
  void closeLetsHandlersFinishWithNestedGathers() throws Exception {
    caller.serve("leaf", request -> request.reply(encode("leaf")));
    BlockingQueue<Request> requests = serveIntoQueue();
    var future = caller.gather(createOptions());
    Request request = requests.take();

    var closed = CompletableFuture.runAsync(server::close);
    assertThrows(TimeoutException.class, () -> closed.get(200, TimeUnit.MILLISECONDS));
    request.replyWhenComplete(
        server.gather(new GatherOptions("leaf").shards(new int[] {0}).parent(request))
            .thenApply(result -> result.getReplies().get(0).getPayload()));

    assertEquals("leaf", decode(future.get().getReplies().get(0).getPayload()));
    closed.get();
  }

  @Test
  void handlerAndCallbackMayClose() throws Exception {
    server.serve(SERVICE, request -> {
      server.close();
      request.reply(encode("last"));
    });
    CompletableFuture<Reply> reply = new CompletableFuture<>();

    caller.streamGather(createOptions(), received -> {
      caller.close();
      reply.complete(received);
    });

    assertEquals("last", decode(reply.get().getPayload()));
    waitUntilClosed(caller);
    waitUntilClosed(server);
  }

  @Test
  void closeEndsACallThatWaitsForTheDaemon() throws Exception {
    cluster.stopDaemon(1, true);
    var registration = CompletableFuture.runAsync(() -> server.serve(SERVICE, request -> {}));
    assertThrows(TimeoutException.class, () -> registration.get(200, TimeUnit.MILLISECONDS));

    server.close();

    assertError(ErrorCode.UNAVAILABLE, "stopped", getFailure(registration));
  }

  @Test
  void answerDoesNotWaitForACancelCallback() throws Exception {
    BlockingQueue<Request> requests = serveIntoQueue();
    var future = caller.gather(createOptions());
    Request request = requests.take();
    CountDownLatch started = new CountDownLatch(1);
    CompletableFuture<Void> answered = new CompletableFuture<>();
    request.addCancelCallback(() -> {
      started.countDown();
      answered.join();
    });

    future.cancel(false);
    started.await();
    request.reply(new byte[0]);

    assertTrue(answered.complete(null));
  }

  @Test
  void answerWithdrawsACancelCallbackThatHasNotStarted() throws Exception {
    BlockingQueue<Request> requests = serveIntoQueue();
    var future = caller.gather(createOptions());
    Request request = requests.take();
    CountDownLatch started = new CountDownLatch(1);
    CompletableFuture<Void> answered = new CompletableFuture<>();
    request.addCancelCallback(() -> {
      started.countDown();
      answered.join();
    });
    future.cancel(false);
    started.await();
    CountDownLatch withdrawnCallback = new CountDownLatch(1);
    request.addCancelCallback(withdrawnCallback::countDown);

    request.reply(new byte[0]);
    answered.complete(null);

    // The callbacks of all requests share one queue.
    future = caller.gather(createOptions());
    CountDownLatch laterCallback = new CountDownLatch(1);
    Request laterRequest = requests.take();
    laterRequest.addCancelCallback(laterCallback::countDown);
    future.cancel(false);
    laterCallback.await();
    laterRequest.reply(new byte[0]);
    assertEquals(1, withdrawnCallback.getCount());
  }

  @Test
  void cancelCallbacksRunInOrderEvenIfOneAnswers() throws Exception {
    BlockingQueue<Request> requests = serveIntoQueue();
    var future = caller.gather(createOptions());
    Request request = requests.take();
    BlockingQueue<Integer> order = new LinkedBlockingQueue<>();
    request.addCancelCallback(() -> order.add(0));
    request.addCancelCallback(() -> request.reply(new byte[0]));
    request.addCancelCallback(() -> order.add(2));

    future.cancel(false);

    assertEquals(0, order.take());
    assertEquals(2, order.take());
  }

  @Test
  void workerWaitsForARunningCancelCallback() throws Exception {
    CountDownLatch handlerStarted = new CountDownLatch(1);
    CountDownLatch callbackStarted = new CountDownLatch(1);
    CompletableFuture<Void> nextHandlerStarted = new CompletableFuture<>();
    CountDownLatch callbackEnded = new CountDownLatch(1);
    server.serve(SERVICE, new ServeOptions().threadCount(1), request -> {
      if (handlerStarted.getCount() == 0) {
        request.reply(encode(callbackEnded.getCount() == 0 ? "ended" : "running"));
        nextHandlerStarted.complete(null);
      } else {
        request.addCancelCallback(() -> {
          callbackStarted.countDown();
          nextHandlerStarted.completeOnTimeout(null, 300, TimeUnit.MILLISECONDS).join();
          callbackEnded.countDown();
        });
        handlerStarted.countDown();
        callbackStarted.await();
        request.reply(new byte[0]);
      }
    });
    var future = caller.gather(createOptions());
    handlerStarted.await();
    future.cancel(false);

    assertEquals("ended", decode(gatherOneReply(createOptions()).getPayload()));
  }

  @Test
  void cancelCallbackStopsTheServiceAndClosesTheClient() throws Exception {
    CountDownLatch handlerStarted = new CountDownLatch(1);
    CountDownLatch callbackEnded = new CountDownLatch(1);
    server.serve(SERVICE, request -> {
      request.addCancelCallback(() -> {
        server.stopServing(SERVICE);
        server.close();
        callbackEnded.countDown();
      });
      handlerStarted.countDown();
      callbackEnded.await();
      request.reply(new byte[0]);
    });
    var future = caller.gather(createOptions());
    handlerStarted.await();

    future.cancel(false);

    callbackEnded.await();
  }

  @Test
  void stopInACancelCallbackDoesNotAffectTheNextRegistration() throws Exception {
    for (int round = 0; round < 20; ++round) {
      BlockingQueue<Request> requests = serveIntoQueue();
      var future = caller.gather(createOptions());
      Request request = requests.take();
      CountDownLatch stopped = new CountDownLatch(1);
      request.addCancelCallback(() -> {
        server.stopServing(SERVICE);
        stopped.countDown();
      });
      future.cancel(false);
      stopped.await();

      server.serve(SERVICE, nextRequest -> nextRequest.reply(encode("next")));

      request.reply(new byte[0]);
      assertEquals("next", decode(gatherOneReply(createOptions()).getPayload()));
      server.stopServing(SERVICE);
    }
  }

  @Test
  void stoppedServiceReleasesItsHandler() throws Exception {
    WeakReference<byte[]> reference = serveWithReply(new byte[1]);
    assertTrue(gatherOneReply(createOptions()).isSuccess());

    server.stopServing(SERVICE, Duration.ZERO);

    waitUntil(() -> {
      System.gc();
      return reference.get() == null;
    });
  }

  private WeakReference<byte[]> serveWithReply(byte[] reply) {
    server.serve(SERVICE, request -> request.reply(reply));
    return new WeakReference<>(reply);
  }

  @Test
  void serviceSurvivesACrashOfItsDaemon() throws Exception {
    server.serve(SERVICE, request -> request.reply(encode("hit")));

    cluster.stopDaemon(1, true);
    cluster.startDaemon(1);

    assertEquals(1, gatherUntilComplete(caller, createOptions()).getReplyCount());
  }

  @Test
  void repliesThatExceedTheHeapFailOnlyTheirGather() throws Exception {
    SharedPayload reply = SharedPayload.copyOf(ByteBuffer.allocate(8 << 20));
    server.serve(SERVICE, request -> request.reply(reply));
    int[][] shards = Collections.nCopies(12, new int[] {1}).toArray(int[][] ::new);
    byte[] ballast = new byte[(int) Runtime.getRuntime().maxMemory() - 10 * reply.getSize()];

    Throwable error = getFailure(caller.gather(createOptions().shards(shards)));

    assertInstanceOf(OutOfMemoryError.class, error);
    assertTrue(gatherOneReply(createOptions()).isSuccess());
    Reference.reachabilityFence(ballast);
  }

  @Test
  void handlerMayExitWhileAShutdownHookCloses() throws Exception {
    assertEquals(
        EXIT_STATUS, runJvm("-Xmx64m", LifetimeTest.class, cluster.getSocketPath(1).toString()));
  }

  /** The process of the test above. */
  public static void main(String[] arguments) {
    Client client = Client.connect(Path.of(arguments[0]));
    Runtime.getRuntime().addShutdownHook(new Thread(client::close));
    client.serve(SERVICE, request -> System.exit(EXIT_STATUS));
    client.gather(createOptions()).join();
  }
}
