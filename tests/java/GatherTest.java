import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assertions.fail;

import coflow.CoflowException;
import coflow.ErrorCode;
import coflow.GatherOptions;
import coflow.GatherResult;
import coflow.GatherUpdate;
import coflow.MissReason;
import coflow.Reply;
import coflow.ReplyTiming;
import coflow.Request;
import coflow.ServeOptions;
import coflow.Status;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class GatherTest extends ClusterFixture {
  @Test
  void gathersByIdWithOneRequestForEachShard() throws Exception {
    long[] shardIds = LongStream.range(-150, 150).toArray();
    server.serve(SERVICE, new ServeOptions().shardIds(shardIds).version("v1"),
        request
        -> request.reply(
            encode(request.getShardId() + request.getVersion() + decode(request.getPayload()))));
    List<ByteBuffer> requests =
        IntStream.range(0, 300).mapToObj(index -> encode("x".repeat(index))).toList();

    GatherResult result =
        gatherUntilComplete(caller, createOptionsById(shardIds).shardRequests(requests));

    assertEquals("v1", result.getVersion());
    assertEquals(
        300, result.getReplies().stream().mapToInt(Reply::getShardIndex).distinct().count());
    for (Reply reply : result.getReplies()) {
      int index = reply.getShardIndex();
      assertEquals(shardIds[index] + "v1"
              + "x".repeat(index),
          decode(reply.getPayload()));
      assertEquals(1, reply.getHost());
    }
  }

  @Test
  void deliversEverySizeInBothDirections() throws Exception {
    server.serve(SERVICE, request -> request.reply(request.getPayload()));
    Random random = new Random(1);
    List<ByteBuffer> requests = new ArrayList<>();
    for (int size :
        new int[] {0, 1, 7, 8, 9, 8191, 8192, 8193, 100, 8192, 8192, 8192, 8192, 8192, 1_000_000}) {
      byte[] bytes = new byte[size];
      random.nextBytes(bytes);
      requests.add(ByteBuffer.wrap(bytes));
    }
    int[][] shards = requests.stream().map(request -> new int[] {1}).toArray(int[][] ::new);

    GatherResult result =
        caller.gather(createOptions().shards(shards).shardRequests(requests)).get();

    assertEquals(requests.size(), result.getReplies().size());
    for (Reply reply : result.getReplies()) {
      assertEquals(requests.get(reply.getShardIndex()), reply.getPayload());
    }
  }

  @Test
  void passesMetadataAndLabelsToTheHandler() throws Exception {
    BlockingQueue<Request> requests = serveIntoQueue();
    ByteBuffer binary = ByteBuffer.wrap(new byte[] {0, -1, 0});
    caller.gather(createOptions()
                      .shardIds(40)
                      .id(-2)
                      .addMetadata("k😀", "a\0é")
                      .addMetadata("k😀", binary)
                      .addMetadata("empty", ""));

    Request request = requests.take();

    assertEquals(List.of(Map.entry("k😀", encode("a\0é")), Map.entry("k😀", binary),
                     Map.entry("empty", encode(""))),
        request.getMetadata());
    assertEquals(Optional.of("a\0é"), request.findMetadata("k😀"));
    assertEquals(Optional.empty(), request.findMetadata("other"));
    assertEquals(List.of(40L, 0, -2L, 0),
        List.of(request.getShardId(), request.getShardIndex(), request.getCoflowId(),
            request.getCallerHost()));
    assertEquals(Files.getAttribute(Path.of("/proc/self"), "unix:uid"), request.getCallerUid());
    Duration remaining = request.getRemainingTime();
    assertTrue(!remaining.isNegative() && remaining.compareTo(TIMEOUT.plusSeconds(1)) < 0,
        remaining::toString);
  }

  @Test
  void missedGatherKeepsItsRepliesAndListsAbsentShards() throws Exception {
    server.serve(SERVICE, request -> request.reply(encode("hit")));

    GatherResult result = caller.gather(createOptions().shards(new int[] {2}, new int[] {1})).get();

    assertEquals(Status.MISSED, result.getStatus());
    assertEquals(MissReason.SHARD_FAILED, result.getMissReason());
    assertArrayEquals(new int[] {0}, result.getAbsentShards());
    assertEquals(1, result.getReplyCount());
    Map<Boolean, Reply> replies =
        result.getReplies().stream().collect(Collectors.toMap(Reply::isSuccess, reply -> reply));
    assertEquals("hit", decode(replies.get(true).getPayload()));
    assertError(ErrorCode.NOT_FOUND, SERVICE,
        assertThrows(CoflowException.class, replies.get(false)::getPayload));
  }

  @Test
  void reportsRiskAndThenTheMissedDeadline() throws Exception {
    serveIntoQueue();
    caller.allowConcurrentNotices();
    List<GatherUpdate> updates = new CopyOnWriteArrayList<>();

    GatherUpdate last = caller
                            .streamGather(createOptions().timeout(Duration.ofSeconds(2)),
                                reply -> fail(), updates::add)
                            .get();

    assertEquals(MissReason.DEADLINE, last.getMissReason());
    assertTrue(System.nanoTime() >= last.getDeadlineNanos() - TimeUnit.MILLISECONDS.toNanos(500));
    assertSame(last, updates.get(updates.size() - 1));
    assertTrue(updates.stream().anyMatch(
                   update -> update.isAtRisk() || update.getStatus() == Status.DEMOTED),
        updates::toString);
  }

  @Test
  void streamsEachReplyBeforeTheEndAndStopsAtMinReplyCount() throws Exception {
    BlockingQueue<Request> requests = serveIntoQueue();
    BlockingQueue<Reply> replies = new LinkedBlockingQueue<>();
    int[] shard = {1};
    var future = caller.streamGather(
        createOptions().shards(shard, shard, shard).minReplyCount(2), replies::add);

    requests.take().reply(encode("first"));
    assertEquals("first", decode(replies.take().getPayload()));
    assertFalse(future.isDone());
    requests.take().reply(encode("second"));

    assertEquals(MissReason.ENOUGH_REPLIES, future.get().getMissReason());
  }

  @Test
  void reportsTheTimesOfAReply() throws Exception {
    server.serve(SERVICE, request -> {
      Thread.sleep(50);
      request.reply(new byte[0]);
    });

    GatherResult result = caller.gather(createOptions().shards(new int[] {1}, new int[] {1})).get();

    List<ReplyTiming> timings = result.getReplies().stream().map(Reply::getTiming).toList();
    for (ReplyTiming timing : timings) {
      assertTrue(timing.getHandlerTime().orElseThrow().toMillis() >= 45, timing::toString);
      assertTrue(Stream
                     .of(timing.getRequestDelay(), timing.getNetworkTime(), timing.getHostDelay(),
                         timing.getQueueTime(), timing.getCallbackDelay())
                     .allMatch(Optional::isPresent),
          timing::toString);
      assertEquals(1, timing.getAttemptCount());
    }
  }

  @Test
  void completingTheFutureCancelsTheRequest() throws Exception {
    BlockingQueue<Request> requests = serveIntoQueue();
    for (boolean usesTimeout : List.of(false, true)) {
      var future = caller.gather(createOptions());
      Request request = requests.take();
      CountDownLatch cancelled = new CountDownLatch(2);
      request.addCancelCallback(cancelled::countDown);
      request.addCancelCallback(cancelled::countDown);
      assertFalse(request.isCancelled());

      if (usesTimeout) {
        future.orTimeout(1, TimeUnit.MILLISECONDS);
      } else {
        future.cancel(false);
      }

      cancelled.await();
      assertTrue(request.isCancelled());
      assertFalse(request.getRemainingTime().isNegative());
      CountDownLatch lateCallback = new CountDownLatch(1);
      request.addCancelCallback(lateCallback::countDown);
      lateCallback.await();
    }
  }

  @Test
  void exceptionOfAConsumerFailsOnlyItsGather() throws Exception {
    server.serve(SERVICE, request -> request.reply(encode("hit")));
    Error error = new StackOverflowError();

    assertSame(error, getFailure(caller.streamGather(createOptions(), reply -> { throw error; })));
    assertSame(error,
        getFailure(caller.streamGather(createOptions(), reply -> {}, update -> { throw error; })));

    assertTrue(gatherOneReply(createOptions()).isSuccess());
  }

  @Test
  void callbackCannotWaitForAGather() throws Exception {
    server.serve(SERVICE, request -> request.reply(encode("hit")));

    var future = caller.streamGather(createOptions(),
        reply -> caller.gather(createOptions()).thenApply(GatherResult::getReplies).join());

    assertInstanceOf(IllegalStateException.class, getFailure(future));
    assertInstanceOf(IllegalStateException.class,
        getFailure(
            caller.streamGather(createOptions(), reply -> caller.serve("other", request -> {}))));
  }

  @Test
  void callbackThatWaitsForCombinedGathersThrows() throws Exception {
    BlockingQueue<Request> requests = serveIntoQueue();
    GatherOptions shortOptions =
        new GatherOptions("absent").shards(new int[] {1}).timeout(Duration.ofMillis(100));
    Consumer<Object> waitForGathers = ignored
        -> CompletableFuture.allOf(caller.gather(shortOptions), caller.gather(shortOptions)).join();
    var unaffected = caller.gather(createOptions());
    Request unaffectedRequest = requests.take();

    var stage = caller.gather(createOptions()).thenAccept(waitForGathers);
    requests.take().reply(new byte[0]);
    assertInstanceOf(IllegalStateException.class, getFailure(stage));
    var stream = caller.streamGather(createOptions(), waitForGathers::accept);
    requests.take().reply(new byte[0]);
    assertInstanceOf(IllegalStateException.class, getFailure(stream));

    unaffectedRequest.reply(new byte[0]);
    assertTrue(unaffected.get().isComplete());
  }

  @Test
  void nestedGatherInheritsMetadataVersionAndCancellation() throws Exception {
    BlockingQueue<Request> leafRequests = new LinkedBlockingQueue<>();
    server.serve(SERVICE, new ServeOptions().shardIds(7).version("v2"), leafRequests::add);
    server.serve("aggregate", new ServeOptions().shardIds(0).version(ServeOptions.ANY_VERSION),
        request
        -> request.replyWhenComplete(
            server.gather(new GatherOptions(SERVICE).shardIds(7).parent(request))
                .thenApply(result -> result.getReplies().get(0).getPayload())));
    GatherOptions options =
        new GatherOptions("aggregate").timeout(TIMEOUT).shardIds(0).addMetadata("trace", "t");

    var future = server.gather(options);
    Request request = leafRequests.take();
    assertEquals(Optional.of("t"), request.findMetadata("trace"));
    request.reply(encode("leaf"));
    assertEquals("leaf", decode(future.get().getReplies().get(0).getPayload()));
    assertEquals("v2", future.get().getVersion());
    assertTrue(request.getDeadlineNanos() < future.get().getDeadlineNanos());

    future = server.gather(options);
    request = leafRequests.take();
    future.cancel(false);
    waitUntil(request::isCancelled);
    assertFalse(request.getRemainingTime().isNegative());
  }

  @Test
  void refusesInvalidOptions() {
    Map<String, GatherOptions> cases =
        Map.of("timeout", createOptions().timeout(Duration.ofSeconds(Long.MAX_VALUE)),
            "shardIds must have one element for each of 1 shards, got 2",
            createOptions().shardIds(1, 2),
            "shardRequests must have one element for each of 1 shards, got 0",
            createOptions().shardRequests(List.of()), "request",
            createOptions().request(new byte[(1 << 20) + 1]), "metadata",
            createOptions().addMetadata("key", "x".repeat(9000)), "shard",
            new GatherOptions(SERVICE).timeout(TIMEOUT));
    cases.forEach(
        (text, options)
            -> assertError(ErrorCode.INVALID_ARGUMENT, text, getFailure(caller.gather(options))));
    assertThrows(IllegalArgumentException.class, () -> new GatherOptions("test\0other"));
    assertThrows(IllegalArgumentException.class, () -> createOptions().shards(new int[] {65_537}));
    assertThrows(IllegalArgumentException.class, () -> createOptions().minReplyCount(-1));
    assertThrows(NullPointerException.class, () -> caller.gather(null));
  }

  @Test
  void namesTheOwnerOfTheService() throws Exception {
    server.serve(SERVICE, request -> request.reply(encode("hit")));

    assertFalse(gatherOneReply(createOptions().serviceOwnerUid(54_321)).isSuccess());
  }
}
