package coflow_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"coflow"
)

func discardLog(t *testing.T) {
	log.SetOutput(io.Discard)
	t.Cleanup(func() { log.SetOutput(os.Stderr) })
}

// createBarrier returns a function that blocks its first count calls until all have started. Of
// handlers that call it, one is therefore on a thread of libcoflow, and the others on goroutines.
func createBarrier(count int32) func() {
	var arrivalCount atomic.Int32
	isOpen := make(chan struct{})
	return func() {
		if arrivalCount.Add(1) == count {
			close(isOpen)
		}
		<-isOpen
	}
}

func TestErrorOrPanicFailsOnlyItsRequest(t *testing.T) {
	discardLog(t)
	cases := []struct {
		run          func() ([]byte, error)
		expectedCode coflow.Code
		expectedText string
	}{
		{func() ([]byte, error) { return nil, errors.New("a\x00b") }, coflow.ErrInternal, `a\x00b`},
		{func() ([]byte, error) { return nil, fmt.Errorf("row 7: %w", coflow.ErrNotFound) },
			coflow.ErrNotFound, "row 7"},
		{func() ([]byte, error) { return nil, &coflow.Error{Code: coflow.ErrConflict, Message: "old"} },
			coflow.ErrConflict, "coflow: conflict: old"},
		{func() ([]byte, error) { return nil, context.DeadlineExceeded }, coflow.ErrMissed, "deadline"},
		{func() ([]byte, error) { return make([]byte, 8<<20+1), nil }, coflow.ErrInvalidArgument, "8388609"},
		{func() ([]byte, error) { panic("broken index") }, coflow.ErrInternal, "broken index"},
		{func() ([]byte, error) { panic(nil) }, coflow.ErrInternal, "panicked"},
		{func() ([]byte, error) { return *(*[]byte)(nil), nil }, coflow.ErrInternal, "nil pointer"},
		{func() ([]byte, error) { return nil, (*os.PathError)(nil) }, coflow.ErrInternal, "nil pointer"},
	}
	runInBothModes(t, func(t *testing.T, caller, server *coflow.Client) {
		for _, concurrency := range []int{1, len(cases) + 1} {
			waitForOthers := createBarrier(int32(concurrency))
			handler := func(_ context.Context, request *coflow.Request) ([]byte, error) {
				waitForOthers()
				if request.ShardIndex == len(cases) {
					return nil, nil
				}
				return cases[request.ShardIndex].run()
			}
			name := fmt.Sprint("fail", concurrency)
			requireSuccess(t, server.Serve(name, handler, coflow.ServeOptions{Concurrency: concurrency}))

			result, err := caller.Gather(background, createOptions(name, len(cases)+1))

			expectError(t, err, coflow.ErrMissed, "shard failed")
			expectEqual(t, "the result count", len(result.Replies), len(cases)+1)
			for _, reply := range result.Replies {
				if index := reply.ShardIndex; index < len(cases) {
					expectError(t, reply.Err, cases[index].expectedCode, cases[index].expectedText)
				} else {
					requireSuccess(t, reply.Err)
				}
			}
		}
	})
}

func TestGoexitFailsOnlyItsRequest(t *testing.T) {
	discardLog(t)
	runInBothModes(t, func(t *testing.T, caller, server *coflow.Client) {
		handler := func(_ context.Context, request *coflow.Request) ([]byte, error) {
			if request.ShardIndex < 3 {
				runtime.Goexit()
			}
			return nil, nil
		}
		for _, concurrency := range []int{1, 4} {
			requireSuccess(t, server.Serve("exit", handler, coflow.ServeOptions{Concurrency: concurrency}))
			for round := 0; round < 2; round++ {
				result, _ := caller.Gather(background, createOptions("exit", 20))

				expectEqual(t, "the absent shards", result.AbsentShards, []int{0, 1, 2})
				for _, reply := range result.Replies {
					if reply.ShardIndex < 3 {
						expectError(t, reply.Err, coflow.ErrInternal, "Goexit")
					}
				}
			}
			requireSuccess(t, server.StopServing("exit", longTimeout))
		}
	})
}

func TestChildProcessOfAHandlerHasTheUsualSignalMask(t *testing.T) {
	readChildMask := func(context.Context, *coflow.Request) ([]byte, error) {
		return exec.Command("grep", "SigBlk", "/proc/self/status").Output()
	}
	expected, err := readChildMask(background, nil)
	requireSuccess(t, err)
	runInBothModes(t, func(t *testing.T, caller, server *coflow.Client) {
		requireSuccess(t, server.Serve("mask", readChildMask, coflow.ServeOptions{}))
		result := requireGather(t, caller, createOptions("mask", 1))
		expectEqual(t, "the mask", listPayloads(result), []string{string(expected)})
	})
}

func TestConcurrencyIsReachedAndNotExceeded(t *testing.T) {
	runInBothModes(t, func(t *testing.T, caller, server *coflow.Client) {
		const concurrency = 5
		var runningCount atomic.Int32
		waitForOthers := createBarrier(concurrency)
		handler := func(context.Context, *coflow.Request) ([]byte, error) {
			defer runningCount.Add(-1)
			if count := runningCount.Add(1); count > concurrency {
				return nil, fmt.Errorf("%d handlers are running", count)
			}
			waitForOthers()
			time.Sleep(time.Millisecond)
			return nil, nil
		}
		requireSuccess(t, server.Serve("count", handler, coflow.ServeOptions{Concurrency: concurrency}))
		expectEqual(t, "the reply count", requireGather(t, caller, createOptions("count", 60)).ReplyCount, 60)
	})
}

func TestContextIsCancelledAndSafeAfterTheHandler(t *testing.T) {
	runInBothModes(t, func(t *testing.T, caller, server *coflow.Client) {
		contexts := make(chan context.Context, 8)
		handler := func(ctx context.Context, request *coflow.Request) ([]byte, error) {
			contexts <- ctx
			if request.ShardIndex == 0 {
				return nil, nil
			}
			return nil, ctx.Err()
		}
		requireSuccess(t, server.Serve("keep", handler, coflow.ServeOptions{}))
		requireGather(t, caller, createOptions("keep", 2))
		server.Close()
		for index := 0; index < 2; index++ {
			ctx := receive(t, contexts)
			receive(t, ctx.Done())
			_, err := caller.Gather(ctx, createOptions("keep", 1))
			expectEqual(t, "the error", err, context.Canceled)
		}
	})
}

func TestVersionsAndShardsChange(t *testing.T) {
	runInBothModes(t, func(t *testing.T, caller, server *coflow.Client) {
		handler := func(_ context.Context, request *coflow.Request) ([]byte, error) {
			return []byte(request.Version), nil
		}
		ids := []uint64{3}
		requireSuccess(t, server.Serve("search", handler, coflow.ServeOptions{ShardIDs: ids, Version: "v1"}))
		requireSuccess(t, server.Serve("search", handler,
			coflow.ServeOptions{ShardIDs: ids, Version: "v2", Weight: makePointer[uint32](0)}))
		options := coflow.GatherOptions{Service: "search", ShardIDs: ids, Timeout: longTimeout}
		expectVersion := func(version *string, expected string) {
			t.Helper()
			options.Version = version
			result := requireGather(t, caller, options)
			expectEqual(t, "the version", result.Version, expected)
			expectEqual(t, "the payloads", listPayloads(result), []string{expected})
		}
		expectVersion(nil, "v1")
		expectVersion(makePointer("v2"), "v2")

		requireSuccess(t, server.UpdateService("search",
			coflow.ServiceUpdate{CurrentVersion: makePointer("v2"), Version: makePointer("v3")}))
		requireSuccess(t, server.StopServingVersion("search", "v1", longTimeout))
		expectVersion(makePointer("v3"), "v3")
		options.Version = makePointer("v1")
		expectError(t, gatherUntilCertain(t, caller, options), coflow.ErrNotFound, `version "v1"`)

		requireSuccess(t, server.UpdateService("search", coflow.ServiceUpdate{ShardIDs: []uint64{}}))
		options.Version = nil
		expectError(t, gatherUntilCertain(t, caller, options), coflow.ErrNotFound, "")
	})
}

// stopFunctions has the two ways to stop the service "stop".
var stopFunctions = map[string]func(*coflow.Client) error{
	"Close":       (*coflow.Client).Close,
	"StopServing": func(c *coflow.Client) error { return c.StopServing("stop", longTimeout) },
}

func TestStopAnswersTheRunningRequestsAndWaitsForTheirHandlers(t *testing.T) {
	for name, stop := range stopFunctions {
		t.Run(name, func(t *testing.T) {
			runInBothModes(t, func(t *testing.T, caller, server *coflow.Client) {
				waitForOthers := createBarrier(4)
				var finishedCount atomic.Int32
				handler := func(ctx context.Context, _ *coflow.Request) ([]byte, error) {
					defer finishedCount.Add(1)
					waitForOthers()
					time.Sleep(100 * time.Millisecond)
					return nil, ctx.Err()
				}
				requireSuccess(t, server.Serve("stop", handler, coflow.ServeOptions{Concurrency: 3}))
				outcomes := startGather(background, caller, createOptions("stop", 3))
				waitForOthers()
				requireSuccess(t, stop(server))
				expectEqual(t, "the finished handlers", finishedCount.Load(), 3)
				requireSuccess(t, receive(t, outcomes).err)
			})
		})
	}
}

func TestStopFromHandlersDoesNotWaitForThem(t *testing.T) {
	for name, stop := range stopFunctions {
		t.Run(name, func(t *testing.T) {
			runInBothModes(t, func(t *testing.T, caller, server *coflow.Client) {
				waitForOthers := createBarrier(3)
				handler := func(ctx context.Context, _ *coflow.Request) ([]byte, error) {
					waitForOthers()
					if err := stop(server); err != nil {
						return nil, err
					}
					return nil, ctx.Err()
				}
				requireSuccess(t, server.Serve("stop", handler, coflow.ServeOptions{Concurrency: 3}))
				requireGather(t, caller, createOptions("stop", 3))

				options := createOptions("stop", 1)
				options.Timeout = 100 * time.Millisecond
				_, err := caller.Gather(background, options)
				expectError(t, err, coflow.ErrMissed, "0 of 1 replies")
			})
		})
	}
}

func TestHandlerMayCallStopServingWhileCloseWaitsForIt(t *testing.T) {
	runInBothModes(t, func(t *testing.T, caller, server *coflow.Client) {
		hasStarted, hasClosed := make(chan struct{}), make(chan struct{})
		handler := func(context.Context, *coflow.Request) ([]byte, error) {
			close(hasStarted)
			for err := error(nil); !errors.Is(err, coflow.ErrUnavailable); time.Sleep(time.Millisecond) {
				_, err = server.Gather(background, createOptions("absent", 1))
			}
			return nil, server.StopServing("stop", 0)
		}
		requireSuccess(t, server.Serve("stop", handler, coflow.ServeOptions{}))
		ctx, cancel := context.WithCancel(background)
		startGather(ctx, caller, createOptions("stop", 1))
		receive(t, hasStarted)
		cancel()
		go func() {
			server.Close()
			close(hasClosed)
		}()
		receive(t, hasClosed)
	})
}

func TestStopServingCancelsTheHandlersAtItsTimeout(t *testing.T) {
	runInBothModes(t, func(t *testing.T, caller, server *coflow.Client) {
		contexts := serveBlockingShards(t, server)
		startGather(background, caller, createOptions("block", 3))
		first, second := receive(t, contexts), receive(t, contexts)
		requireSuccess(t, server.StopServing("block", 0))
		expectEqual(t, "the errors", []error{first.Err(), second.Err()},
			[]error{context.Canceled, context.Canceled})
	})
}

func TestInvalidRegistrationsAreRefused(t *testing.T) {
	server := createCluster(t, 1).startEmbedded(0)
	for expectedText, err := range map[string]error{
		"handler":     server.Serve("echo", nil, coflow.ServeOptions{}),
		"service":     server.Serve("", echoRequest, coflow.ServeOptions{}),
		"Concurrency": server.Serve("echo", echoRequest, coflow.ServeOptions{Concurrency: -1}),
		"65537":       server.Serve("echo", echoRequest, coflow.ServeOptions{Concurrency: 65537}),
		"version":     server.Serve("echo", echoRequest, coflow.ServeOptions{Version: "a b"}),
		"allowed_uids": server.Serve("echo", echoRequest,
			coflow.ServeOptions{AllowedUIDs: make([]uint32, 1025)}),
		"timeout": server.StopServing("echo", -time.Second),
	} {
		expectError(t, err, coflow.ErrInvalidArgument, expectedText)
	}
}

func TestServeAndStopMayOverlapClose(t *testing.T) {
	runInBothModes(t, func(t *testing.T, caller, server *coflow.Client) {
		var goroutines sync.WaitGroup
		waitForOthers := createBarrier(9)
		for index := 0; index < 8; index++ {
			goroutines.Add(1)
			go func(name string) {
				defer goroutines.Done()
				waitForOthers()
				var err error
				for err == nil {
					if err = server.Serve(name, echoRequest, coflow.ServeOptions{}); err == nil {
						err = server.StopServing(name, longTimeout)
					}
				}
				expectError(t, err, coflow.ErrUnavailable, "")
			}(fmt.Sprint("echo", index))
		}
		waitForOthers()
		time.Sleep(20 * time.Millisecond)
		server.Close()
		goroutines.Wait()
	})
}
