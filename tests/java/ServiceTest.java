import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coflow.Client;
import coflow.CoflowException;
import coflow.ErrorCode;
import coflow.GatherOptions;
import coflow.GatherResult;
import coflow.Handler;
import coflow.MissReason;
import coflow.Reply;
import coflow.ReplyTiming;
import coflow.Request;
import coflow.ServeOptions;
import coflow.ServiceUpdate;
import coflow.SharedPayload;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ServiceTest extends ClusterFixture {
  /** Its description throws too. */
  private static final class UnprintableException extends Exception {
    private static final long serialVersionUID = 1;

    @Override
    public String getMessage() {
      throw new IllegalStateException();
    }
  }

  private Reply gatherWithHandler(Handler handler) throws Exception {
    server.serve(SERVICE, handler);
    Reply reply = gatherOneReply(createOptions());
    server.stopServing(SERVICE);
    return reply;
  }

  private void assertHandlerFails(ErrorCode code, String expectedText, Handler handler)
      throws Exception {
    assertError(code, expectedText, gatherWithHandler(handler).getError().orElseThrow());
  }

  @Test
  void repliesWithTheRemainingBytesOfEveryKindOfBuffer() throws Exception {
    ByteBuffer heap = encode("..reply..").position(1).slice().position(1).limit(6);
    ByteBuffer direct = ByteBuffer.allocateDirect(9).put(encode("..reply..")).position(2).limit(7);
    for (ByteBuffer buffer :
        List.of(heap, heap.asReadOnlyBuffer(), direct, direct.asReadOnlyBuffer())) {
      assertEquals(
          "reply", decode(gatherWithHandler(request -> request.reply(buffer)).getPayload()));
      SharedPayload shared = SharedPayload.copyOf(buffer);
      assertEquals(
          "reply", decode(gatherWithHandler(request -> request.reply(shared)).getPayload()));
      assertEquals(5, buffer.remaining());
    }
    ByteBuffer empty = ByteBuffer.allocateDirect(0);
    assertEquals(empty, gatherWithHandler(request -> request.reply(empty)).getPayload());
    assertEquals(empty,
        gatherWithHandler(request -> request.reply(SharedPayload.copyOf(empty))).getPayload());
  }

  @Test
  void bufferMayChangeAfterTheReply() throws Exception {
    byte[] expected = new byte[8 << 20];
    new Random(2).nextBytes(expected);

    Reply reply = gatherWithHandler(request -> {
      byte[] bytes = expected.clone();
      request.reply(bytes);
      Arrays.fill(bytes, (byte) 0);
    });

    assertArrayEquals(expected, reply.getPayload().array());
  }

  @Test
  void exceptionFailsOnlyItsRequest() throws Exception {
    server.serve(SERVICE, request -> {
      if (request.getShardIndex() == 0) {
        Thread.currentThread().interrupt();
        throw new IOException("bad\0é😀");
      }
      Thread.sleep(1);
      request.reply(encode("hit"));
    });

    GatherResult result = caller.gather(createOptions().shards(new int[] {1}, new int[] {1})).get();

    assertArrayEquals(new int[] {0}, result.getAbsentShards());
    Throwable error = result.getReplies()
                          .stream()
                          .flatMap(reply -> reply.getError().stream())
                          .findAny()
                          .orElseThrow();
    assertError(ErrorCode.INTERNAL, "java.io.IOException: bad\uFFFDé😀", error);
  }

  @Test
  void reportsEveryKindOfFailure() throws Exception {
    for (ErrorCode code :
        List.of(ErrorCode.INVALID_ARGUMENT, ErrorCode.NOT_FOUND, ErrorCode.DATA_LOSS)) {
      assertHandlerFails(code, "reason", request -> request.fail(code, "reason"));
    }
    assertHandlerFails(ErrorCode.CONFLICT, "thrown",
        request -> { throw new CoflowException(ErrorCode.CONFLICT, "thrown"); });
    assertHandlerFails(
        ErrorCode.INTERNAL, "OutOfMemoryError", request -> { throw new OutOfMemoryError(); });
    assertHandlerFails(
        ErrorCode.INTERNAL, "description", request -> { throw new UnprintableException(); });
    assertHandlerFails(ErrorCode.INTERNAL, "reply must not be null",
        request -> request.replyWhenComplete(CompletableFuture.completedFuture(null)));
    assertHandlerFails(ErrorCode.CONFLICT, "later",
        request
        -> request.replyWhenComplete(
            CompletableFuture.failedFuture(new CoflowException(ErrorCode.CONFLICT, "later"))));
    assertHandlerFails(ErrorCode.INVALID_ARGUMENT,
        "data must have at most 8388608 bytes, got 8388609",
        request -> request.reply(new byte[(8 << 20) + 1]));
  }

  @Test
  void droppedRequestFailsAfterGarbageCollection() throws Exception {
    server.serve(SERVICE, request -> {});

    var future = caller.gather(createOptions());
    waitUntil(() -> {
      System.gc();
      return future.isDone();
    });

    assertError(
        ErrorCode.INTERNAL, "dropped", future.get().getReplies().get(0).getError().orElseThrow());
  }

  @Test
  void cancelCallbackDoesNotRetainADroppedRequest() throws Exception {
    server.serve(SERVICE, request -> request.addCancelCallback(() -> {}));

    var future = caller.gather(createOptions());
    waitUntil(() -> {
      System.gc();
      return future.isDone();
    });

    assertError(
        ErrorCode.INTERNAL, "dropped", future.get().getReplies().get(0).getError().orElseThrow());
  }

  /** The test keeps each request reachable, so no garbage collection can free the worker. */
  @Test
  void cancelledRequestFreesItsWorkerWithoutAnAnswer() throws Exception {
    BlockingQueue<Request> requests = new LinkedBlockingQueue<>();
    server.serve(SERVICE, new ServeOptions().concurrency(1), requests::add);
    caller.gather(createOptions().timeout(Duration.ofSeconds(3)));
    Request expired = requests.take();

    var future = caller.gather(createOptions());
    Request polled = requests.take();
    assertTrue(expired.getRemainingTime().isNegative());
    future.cancel(false);

    future = caller.gather(createOptions());
    assertNull(requests.poll(200, TimeUnit.MILLISECONDS));
    waitUntil(polled::isCancelled);
    Request notified = requests.take();
    notified.addCancelCallback(() -> {});
    future.cancel(false);

    future = caller.gather(createOptions());
    requests.take().reply(new byte[0]);
    assertTrue(future.get().isComplete());
    for (Request request : List.of(polled, notified)) {
      assertFalse(request.getRemainingTime().isNegative());
      CountDownLatch lateCallback = new CountDownLatch(1);
      request.addCancelCallback(lateCallback::countDown);
      lateCallback.await();
      assertEquals(MissReason.CANCELLED,
          server.gather(createOptions().parent(request)).get().getMissReason());
    }
  }

  @Test
  void childProcessOfAHandlerHasTheUsualSignalMask() throws Exception {
    Callable<byte[]> readChildMask = ()
        -> new ProcessBuilder("grep", "SigBlk", "/proc/self/status")
               .start()
               .getInputStream()
               .readAllBytes();

    Reply reply = gatherWithHandler(request -> request.reply(readChildMask.call()));

    assertEquals(decode(ByteBuffer.wrap(readChildMask.call())), decode(reply.getPayload()));
  }

  @Test
  void runsAsManyHandlersAsItsThreadCount() throws Exception {
    CyclicBarrier barrier = new CyclicBarrier(3);
    server.serve(SERVICE, new ServeOptions().threadCount(3), request -> {
      barrier.await();
      assertNotNull(Thread.currentThread().getContextClassLoader());
      request.reply(new byte[0]);
    });
    int[] shard = {1};

    assertTrue(caller.gather(createOptions().shards(shard, shard, shard)).get().isComplete());
  }

  @Test
  void concurrencyLimitsUnansweredRequests() throws Exception {
    BlockingQueue<Request> requests = new LinkedBlockingQueue<>();
    server.serve(SERVICE, new ServeOptions().concurrency(1), requests::add);
    var future = caller.gather(createOptions().shards(new int[] {1}, new int[] {1}));

    Request first = requests.take();
    assertNull(requests.poll(200, TimeUnit.MILLISECONDS));
    first.reply(new byte[0]);
    requests.take().reply(new byte[0]);

    ReplyTiming timing = future.get()
                             .getReplies()
                             .stream()
                             .filter(reply -> reply.getShardIndex() != first.getShardIndex())
                             .findAny()
                             .orElseThrow()
                             .getTiming();
    assertTrue(timing.getQueueTime().orElseThrow().compareTo(Duration.ZERO) > 0, timing::toString);
  }

  @Test
  void handlerMayWaitForANestedGather() throws Exception {
    caller.serve("leaf", request -> request.reply(encode("leaf")));

    Reply reply = gatherWithHandler(request
        -> request.reply(
            server.gather(new GatherOptions("leaf").shards(new int[] {0}).parent(request))
                .join()
                .getReplies()
                .get(0)
                .getPayload()));

    assertEquals("leaf", decode(reply.getPayload()));
  }

  @Test
  void updatesAndStopsOneVersion() throws Exception {
    for (String version : List.of("v1", "v2")) {
      server.serve(SERVICE, new ServeOptions().shardIds(1).version(version),
          request -> request.reply(encode(request.getVersion())));
    }

    server.updateService(SERVICE, new ServiceUpdate().currentVersion("v1").weight(0));
    for (int count = 0; count < 20; count++) {
      assertEquals("v2", server.gather(createOptionsById(1)).get().getVersion());
    }
    assertTrue(server.gather(createOptionsById(1).version("v1")).get().isComplete());

    server.updateService(
        SERVICE, new ServiceUpdate().currentVersion("v2").shardIds(2).version("v3"));
    assertEquals("v3",
        decode(gatherUntilComplete(caller, createOptionsById(2)).getReplies().get(0).getPayload()));

    server.stopServingVersion(SERVICE, "v1", TIMEOUT);
    assertFalse(server.gather(createOptionsById(1)).get().isComplete());
    assertTrue(server.gather(createOptionsById(2)).get().isComplete());

    server.updateService(SERVICE, new ServiceUpdate().shardIds());
    assertFalse(server.gather(createOptionsById(2)).get().isComplete());
  }

  @Test
  void prefersTheGivenHost() throws Exception {
    try (Client replica = cluster.connect(2)) {
      for (Client client : List.of(server, replica)) {
        client.serve(SERVICE, new ServeOptions().shardIds(1, 10 + client.getHostId()),
            request -> request.reply(new byte[0]));
      }
      gatherUntilComplete(caller, createOptionsById(11, 12));

      // A hedge on a loaded machine can go to the other host.
      for (int host : new int[] {1, 2, 2, 1, 1}) {
        Reply reply = gatherOneReply(createOptionsById(1).preferredHosts(host));
        assertTrue(reply.getHost() == host || reply.getTiming().getAttemptCount() > 1);
      }
    }
  }

  @Test
  void refusesInvalidRegistrations() {
    assertError(ErrorCode.INVALID_ARGUMENT, "thread_count",
        assertThrows(CoflowException.class,
            () -> server.serve(SERVICE, new ServeOptions().threadCount(2000), request -> {})));
    assertError(ErrorCode.INVALID_ARGUMENT, "allowed_uids",
        assertThrows(CoflowException.class,
            ()
                -> server.serve(
                    SERVICE, new ServeOptions().allowedUids(new int[2000]), request -> {})));
    assertThrows(NullPointerException.class, () -> server.serve(SERVICE, null));
  }
}
