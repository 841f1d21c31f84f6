package coflow_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand"
	"os"
	"runtime"
	"testing"
	"time"

	"coflow"
)

var background = context.Background()

// serveBlockingShards registers "block", whose shard 0 replies and whose other shards wait for their
// contexts. The channel gets those contexts.
func serveBlockingShards(t *testing.T, server *coflow.Client) chan context.Context {
	contexts := make(chan context.Context, 64)
	handler := func(ctx context.Context, request *coflow.Request) ([]byte, error) {
		if request.ShardID == 0 {
			return []byte("first"), nil
		}
		contexts <- ctx
		<-ctx.Done()
		time.Sleep(100 * time.Millisecond) // The gather must end before it gets this error.
		return nil, ctx.Err()
	}
	requireSuccess(t, server.Serve("block", handler, coflow.ServeOptions{Concurrency: 8}))
	return contexts
}

func TestGatherByIDDeliversEveryFieldOfTheRequest(t *testing.T) {
	runInBothModes(t, func(t *testing.T, caller, server *coflow.Client) {
		requests := make(chan *coflow.Request, 8)
		handler := func(_ context.Context, request *coflow.Request) ([]byte, error) {
			requests <- request
			return []byte(fmt.Sprint(request.ShardID)), nil
		}
		requireSuccess(t, server.Serve("search", handler,
			coflow.ServeOptions{ShardIDs: []uint64{40, 1 << 63}, Version: "v1"}))
		metadata := coflow.Metadata{{"key", "a\x00\xff"}, {"empty", ""}, {"key", "b"}}
		ctx, cancel := context.WithTimeout(background, 5*coflow.MaxTimeout)
		defer cancel()

		result, err := caller.Gather(ctx, coflow.GatherOptions{Service: "search", ID: 7,
			ShardIDs: []uint64{1 << 63, 40}, Request: []byte("fox"), Metadata: metadata})

		requireSuccess(t, err)
		expectEqual(t, "the status", result.Status, coflow.StatusComplete)
		expectEqual(t, "the version", result.Version, "v1")
		expectEqual(t, "the payloads", listPayloads(result), []string{"9223372036854775808", "40"})
		expectEqual(t, "the host", result.Replies[0].Host, 1)
		request := receive(t, requests)
		for request.ShardID != 40 {
			request = receive(t, requests)
		}
		expectEqual(t, "the request", *request, coflow.Request{Payload: []byte("fox"), ShardID: 40,
			ShardIndex: 1, Version: "v1", Metadata: metadata, GatherID: 7, CallerUID: uint32(os.Getuid())})
		value, _ := request.Metadata.Lookup("key")
		expectEqual(t, "the first value of the key", value, "a\x00\xff")
	})
}

func TestPayloadsStayValidAfterCloseAndGarbageCollection(t *testing.T) {
	runInBothModes(t, func(t *testing.T, caller, server *coflow.Client) {
		handler := func(_ context.Context, request *coflow.Request) ([]byte, error) {
			return bytes.Repeat(request.Payload, 8), nil
		}
		requireSuccess(t, server.Serve("repeat", handler, coflow.ServeOptions{}))
		options := createOptions("repeat", 4)
		random := rand.New(rand.NewSource(1))
		for _, size := range []int{0, 1, 5000, 1 << 20} {
			request := make([]byte, size)
			random.Read(request)
			options.ShardRequests = append(options.ShardRequests, request)
		}

		result := requireGather(t, caller, options)
		caller.Close()
		server.Close()
		runtime.GC()

		expectEqual(t, "the reply count", len(result.Replies), 4)
		for _, reply := range result.Replies {
			if !bytes.Equal(reply.Payload, bytes.Repeat(options.ShardRequests[reply.ShardIndex], 8)) {
				t.Errorf("the reply of shard %d differs", reply.ShardIndex)
			}
		}
	})
}

func TestBlockedOnReplyDoesNotDeferTheCancellation(t *testing.T) {
	runInBothModes(t, func(t *testing.T, caller, server *coflow.Client) {
		contexts := serveBlockingShards(t, server)
		ctx, cancel := context.WithCancel(background)
		defer cancel()
		options := createOptions("block", 2)
		options.OnReply = func(coflow.Reply) {
			handlerContext := receive(t, contexts)
			cancel()
			receive(t, handlerContext.Done())
			expectEqual(t, "the handler's error", handlerContext.Err(), context.Canceled)
		}

		_, err := caller.Gather(ctx, options)

		expectError(t, err, context.Canceled, "cancelled")
	})
}

func TestDeadlineReturnsThePartialResultAfterANotice(t *testing.T) {
	runInBothModes(t, func(t *testing.T, caller, server *coflow.Client) {
		contexts := serveBlockingShards(t, server)
		options := createOptions("block", 2)
		var updates []coflow.Update
		options.OnUpdate = func(update coflow.Update) { updates = append(updates, update) }
		ctx, cancel := context.WithTimeout(background, 2*time.Second)
		defer cancel()

		result, err := caller.Gather(ctx, options)

		expectError(t, err, coflow.ErrMissed, "1 of 2 replies")
		expectError(t, err, context.DeadlineExceeded, "deadline")
		expectEqual(t, "the reason", result.MissReason, coflow.MissDeadline)
		expectEqual(t, "the payloads", listPayloads(result), []string{"first", ""})
		expectEqual(t, "the absent shards", result.AbsentShards, []int{1})
		if len(updates) == 0 {
			t.Fatal("no update preceded the miss")
		}
		if last := updates[len(updates)-1]; !last.AtRisk && last.Status != coflow.StatusDemoted {
			t.Errorf("the last update is %+v, expected a notice", last)
		}
		handlerContext := receive(t, contexts)
		receive(t, handlerContext.Done())
		expected, _ := ctx.Deadline()
		if actual, _ := handlerContext.Deadline(); actual.Sub(expected).Abs() > time.Second {
			t.Errorf("the handler's deadline is %v, expected about %v", actual, expected)
		}
	})
}

func TestCancellationFromAStreamedReplyReachesTheHandlers(t *testing.T) {
	runInBothModes(t, func(t *testing.T, caller, server *coflow.Client) {
		contexts := serveBlockingShards(t, server)
		ctx, cancel := context.WithCancel(background)
		defer cancel()
		var handlerContext context.Context
		options := createOptions("block", 2)
		options.OnReply = func(reply coflow.Reply) {
			expectEqual(t, "the payload", string(reply.Payload), "first")
			handlerContext = receive(t, contexts)
			cancel()
		}

		result, err := caller.Gather(ctx, options)

		expectError(t, err, context.Canceled, "cancelled")
		expectEqual(t, "the result", result, coflow.Result{Status: coflow.StatusMissed,
			MissReason: coflow.MissCancelled, ReplyCount: 1, AbsentShards: []int{1}})
		receive(t, handlerContext.Done())
		expectEqual(t, "the handler's error", handlerContext.Err(), context.Canceled)
	})
}

func TestPanicInOnReplyCancelsTheGather(t *testing.T) {
	runInBothModes(t, func(t *testing.T, caller, server *coflow.Client) {
		contexts := serveBlockingShards(t, server)
		var handlerContext context.Context
		options := createOptions("block", 2)
		options.OnReply = func(coflow.Reply) {
			handlerContext = receive(t, contexts)
			panic("from OnReply")
		}
		defer func() {
			expectEqual[any](t, "the panic", recover(), "from OnReply")
			receive(t, handlerContext.Done())
			expectEqual(t, "the handler's error", handlerContext.Err(), context.Canceled)
		}()
		caller.Gather(background, options)
	})
}

// A directory that may have missed a change, as in a new cluster, gives ErrUnavailable for 5 s.
func gatherUntilCertain(t *testing.T, caller *coflow.Client, options coflow.GatherOptions) (err error) {
	t.Helper()
	waitUntil(t, "the directory is certain", func() bool {
		_, err = caller.Gather(background, options)
		return !errors.Is(err, coflow.ErrUnavailable)
	})
	return err
}

func TestEnoughRepliesAreNoError(t *testing.T) {
	runInBothModes(t, func(t *testing.T, caller, server *coflow.Client) {
		serveBlockingShards(t, server)
		options := createOptions("block", 3)
		options.MinReplyCount = 1
		result := requireGather(t, caller, options)
		expectEqual(t, "the reason", result.MissReason, coflow.MissEnoughReplies)
		expectEqual(t, "the absent shards", result.AbsentShards, []int{1, 2})

		requireSuccess(t, server.Serve("echo", echoRequest, coflow.ServeOptions{ShardIDs: []uint64{5}}))
		options = coflow.GatherOptions{Service: "echo", ShardIDs: []uint64{4, 5}, Timeout: longTimeout}
		expectError(t, gatherUntilCertain(t, caller, options), coflow.ErrNotFound, "1 of 2 replies")
		options.RequiredReplyCount = 1
		expectEqual(t, "the absent shards", requireGather(t, caller, options).AbsentShards, []int{0})
	})
}

func TestNestedGatherInheritsMetadataVersionAndCancellation(t *testing.T) {
	runInBothModes(t, func(t *testing.T, caller, server *coflow.Client) {
		contexts := make(chan context.Context, 8)
		search := func(ctx context.Context, request *coflow.Request) ([]byte, error) {
			if string(request.Payload) == "block" {
				contexts <- ctx
				<-ctx.Done()
			}
			value, _ := request.Metadata.Lookup("trace")
			return []byte(value), nil
		}
		aggregate := func(ctx context.Context, request *coflow.Request) ([]byte, error) {
			ctx, cancel := context.WithCancel(ctx)
			defer cancel()
			result, err := server.Gather(ctx,
				coflow.GatherOptions{Service: "search", ShardIDs: []uint64{9}, Request: request.Payload})
			if err != nil {
				return nil, err
			}
			return result.Replies[0].Payload, nil
		}
		requireSuccess(t, caller.Serve("search", search,
			coflow.ServeOptions{ShardIDs: []uint64{9}, Version: "v2"}))
		requireSuccess(t, server.Serve("aggregate", aggregate,
			coflow.ServeOptions{ShardIDs: []uint64{0}, Version: coflow.AnyVersion}))
		options := coflow.GatherOptions{Service: "aggregate", ShardIDs: []uint64{0},
			Timeout: longTimeout, Metadata: coflow.Metadata{{"trace", "abc"}}}

		result := requireGather(t, caller, options)
		expectEqual(t, "the payloads", listPayloads(result), []string{"abc"})
		expectEqual(t, "the version", result.Version, "v2")

		ctx, cancel := context.WithCancel(background)
		options.Request = []byte("block")
		outcomes := startGather(ctx, caller, options)
		leafContext := receive(t, contexts)
		if deadline, _ := leafContext.Deadline(); time.Until(deadline) > longTimeout*95/100 {
			t.Errorf("the nested gather has %v, expected at most 90%% of %v", time.Until(deadline), longTimeout)
		}
		cancel()
		expectError(t, receive(t, outcomes).err, context.Canceled, "")
		receive(t, leafContext.Done())
		expectEqual(t, "the leaf's error", leafContext.Err(), context.Canceled)
	})
}

func TestTimingNamesTheQueueTheHandlerAndTheCallback(t *testing.T) {
	runInBothModes(t, func(t *testing.T, caller, server *coflow.Client) {
		const delay = 100 * time.Millisecond
		isAnswered := make(chan struct{}, 8)
		handler := func(context.Context, *coflow.Request) ([]byte, error) {
			time.Sleep(delay)
			isAnswered <- struct{}{}
			return nil, nil
		}
		requireSuccess(t, server.Serve("sleep", handler, coflow.ServeOptions{Concurrency: 1}))
		options := createOptions("sleep", 2)
		var timings []coflow.Timing
		options.OnReply = func(reply coflow.Reply) {
			timings = append(timings, reply.Timing)
			if len(timings) == 1 {
				receive(t, isAnswered)
				receive(t, isAnswered)
				time.Sleep(10 * delay)
			}
		}

		requireGather(t, caller, options)

		if last := timings[1]; last.HandlerTime < delay/2 || last.QueueTime < delay/2 ||
			last.CallbackDelay < delay/2 || last.NetworkTime < 0 || last.AttemptCount != 1 {
			t.Errorf("the timing of the second reply is %+v", last)
		}
	})
}

func TestInvalidOptionsAreRefused(t *testing.T) {
	caller := createCluster(t, 2).startEmbedded(0)
	for expectedText, change := range map[string]func(*coflow.GatherOptions){
		"needs a Timeout":    func(o *coflow.GatherOptions) { o.Timeout = 0 },
		"timeout":            func(o *coflow.GatherOptions) { o.Timeout = -time.Second },
		"60":                 func(o *coflow.GatherOptions) { o.Timeout = time.Hour },
		"Service":            func(o *coflow.GatherOptions) { o.Service = "echo\x00other" },
		"Version":            func(o *coflow.GatherOptions) { o.Version = makePointer("v1\x00") },
		"shard":              func(o *coflow.GatherOptions) { o.Shards = nil },
		"16384":              func(o *coflow.GatherOptions) { o.Shards = listShards(16385) },
		"replica":            func(o *coflow.GatherOptions) { o.Shards[1] = nil },
		"shard_ids":          func(o *coflow.GatherOptions) { o.ShardIDs = []uint64{1} },
		"ShardRequests":      func(o *coflow.GatherOptions) { o.ShardRequests = [][]byte{{1}} },
		"1048577":            func(o *coflow.GatherOptions) { o.Request = make([]byte, 1<<20+1) },
		"MinReplyCount":      func(o *coflow.GatherOptions) { o.MinReplyCount = -1 },
		"RequiredReplyCount": func(o *coflow.GatherOptions) { o.RequiredReplyCount = -1 },
		"key":                func(o *coflow.GatherOptions) { o.Metadata = coflow.Metadata{{"", "x"}} },
	} {
		options := createOptions("echo", 2)
		change(&options)
		_, err := caller.Gather(background, options)
		expectError(t, err, coflow.ErrInvalidArgument, expectedText)
	}
	ctx, cancel := context.WithCancel(background)
	cancel()
	_, err := caller.Gather(ctx, createOptions("echo", 2))
	expectEqual(t, "the error of a cancelled context", err, context.Canceled)
}

func TestConcurrentErrorsKeepTheirOwnMessages(t *testing.T) {
	caller := createCluster(t, 1).startEmbedded(0)
	const goroutineCount = 64
	done := make(chan struct{}, goroutineCount)
	for index := 0; index < goroutineCount; index++ {
		go func(name string) {
			_, err := caller.FindHost(name)
			expectError(t, err, coflow.ErrNotFound, `"`+name+`"`)
			var libraryError *coflow.Error
			expectEqual(t, "errors.As", errors.As(err, &libraryError), true)
			done <- struct{}{}
		}(fmt.Sprint("absent", index))
	}
	for index := 0; index < goroutineCount; index++ {
		receive(t, done)
	}
}
