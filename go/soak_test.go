package coflow_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"math/rand"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"coflow"
	"coflow/internal/nativeheap"
)

var (
	soakDuration = flag.Duration("soak-duration", 8*time.Second, "the least duration of TestSoak")
	soakSeed     = flag.Int64("soak-seed", 1, "the seed of TestSoak")
)

// The hosts below soakDaemonCount have daemons, and the others are embedded. The client of host 0
// and the node of the last host stay open, so that Close cannot hide their leaks.
const (
	soakDaemonCount  = 3
	soakHostCount    = 6
	soakOpenNodeHost = soakHostCount - 1
	soakCallerCount  = 3 // For each host.
)

// An embedded node with full caches. See journal/memory-of-open-clients.md.
const maxOpenNodeBytes = 40 << 20

// With this heap, the large replies cause collections while their callbacks run.
const soakMemoryLimit = 32 << 20

var soakShardIDs = []uint64{0, 1, 2, 3, 4, 5, 6, 7}

// A request's first byte says what the handler of shard 0 does before it replies.
const (
	actionNone = iota
	actionWait
	actionFail
	actionPanic
	actionClose
	actionStop
)

// A phase lasts until it has had each of these events.
var requiredEvents = []string{
	"complete", "nested", "cancelled", "deadline", "handler error", "handler panic",
	"close from a handler", "close from OnReply", "stop from a handler", "stop from OnReply",
	"daemon killed", "daemon terminated",
}

type soak struct {
	t       *testing.T
	cluster *cluster
	seed    atomic.Int64

	mutex       sync.Mutex
	eventCounts map[string]int
}

func (s *soak) createRandom() *rand.Rand { return rand.New(rand.NewSource(s.seed.Add(1))) }

func (s *soak) countEvent(name string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.eventCounts[name]++
}

func (s *soak) hasRequiredEvents() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, name := range requiredEvents {
		if s.eventCounts[name] == 0 {
			return false
		}
	}
	return true
}

// createRequest returns an action, the size of the reply, and random bytes.
func createRequest(random *rand.Rand) []byte {
	request := make([]byte, 16+random.Intn(300))
	random.Read(request)
	switch draw := random.Intn(1000); {
	case draw < 2:
		request[0] = actionClose
	case draw < 4:
		request[0] = actionStop
	case draw < 150:
		request[0] = byte(actionWait + draw%3)
	default:
		request[0] = actionNone
	}
	size := random.Intn(3000)
	if random.Intn(100) == 0 {
		size = random.Intn(1 << 20)
	}
	binary.LittleEndian.PutUint32(request[1:], uint32(size))
	return request
}

func computeReply(request []byte, shardID uint64) []byte {
	size := int(binary.LittleEndian.Uint32(request[1:]))
	pattern := append([]byte{byte(shardID)}, request...)
	return bytes.Repeat(pattern, size/len(pattern)+1)[:size]
}

// closeClient closes any client except the two that stay open.
func (s *soak) closeClient(host int, client *coflow.Client, event string) {
	if host != 0 && host != soakOpenNodeHost {
		s.countEvent(event)
		client.Close()
	}
}

// replaceSearch stops the service "search", and registers it again.
func (s *soak) replaceSearch(host int, client *coflow.Client, event string) {
	s.countEvent(event)
	err := client.StopServing("search", 10*time.Millisecond)
	if err == nil {
		err = s.serveSearch(host, client)
	}
	if err != nil && !errors.Is(err, coflow.ErrUnavailable) {
		s.t.Errorf("unexpected error of the %s: %v", event, err)
	}
}

func (s *soak) serveSearch(host int, client *coflow.Client) error {
	search := func(ctx context.Context, request *coflow.Request) ([]byte, error) {
		if value, _ := request.Metadata.Lookup("request"); value != string(request.Payload) {
			s.t.Errorf("the metadata %q differs from the request %q", value, request.Payload)
		}
		if request.ShardID == 0 {
			switch request.Payload[0] {
			case actionWait:
				ctx, cancel := context.WithTimeout(ctx, 30*time.Millisecond)
				defer cancel()
				<-ctx.Done()
			case actionFail:
				s.countEvent("handler error")
				return nil, coflow.ErrConflict
			case actionPanic:
				s.countEvent("handler panic")
				panic("planted")
			case actionClose:
				s.closeClient(host, client, "close from a handler")
			case actionStop:
				s.replaceSearch(host, client, "stop from a handler")
			}
		}
		return computeReply(request.Payload, request.ShardID), nil
	}
	return client.Serve("search", search,
		coflow.ServeOptions{ShardIDs: soakShardIDs, Concurrency: 1 + 4*host})
}

func (s *soak) serveShards(host int, client *coflow.Client) error {
	aggregate := func(ctx context.Context, request *coflow.Request) ([]byte, error) {
		result, err := client.Gather(ctx, coflow.GatherOptions{
			Service: "search", ShardIDs: []uint64{request.ShardID}, Request: request.Payload})
		if err != nil {
			return nil, err
		}
		s.countEvent("nested")
		return result.Replies[0].Payload, nil
	}
	if err := s.serveSearch(host, client); err != nil {
		return err
	}
	return client.Serve("aggregate", aggregate, coflow.ServeOptions{ShardIDs: soakShardIDs, Concurrency: 100})
}

func (s *soak) runGather(random *rand.Rand, host int, client *coflow.Client) {
	request := createRequest(random)
	options := coflow.GatherOptions{
		Service:  []string{"search", "aggregate"}[random.Intn(2)],
		ShardIDs: soakShardIDs[:1+random.Intn(len(soakShardIDs))],
		Request:  request,
		Metadata: coflow.Metadata{{"request", string(request)}},
		Timeout:  time.Second,
	}
	ctx, cancel := context.WithCancel(background)
	defer cancel()
	var replies []coflow.Reply
	switch draw := random.Intn(1000); {
	case draw < 100:
		defer time.AfterFunc(time.Duration(random.Int63n(int64(2*time.Millisecond))), cancel).Stop()
	case draw < 150:
		options.Timeout = 1 + time.Duration(random.Int63n(int64(5*time.Millisecond)))
	case draw < 500:
		options.OnUpdate = func(coflow.Update) {}
		options.OnReply = func(reply coflow.Reply) {
			replies = append(replies, reply)
			if draw < 152 {
				s.closeClient(host, client, "close from OnReply")
			} else if draw < 154 && len(replies) == 1 {
				s.replaceSearch(host, client, "stop from OnReply")
			} else if draw < 180 {
				cancel()
			}
		}
	}
	defer abortAfterTimeout("Gather").Stop()
	result, err := client.Gather(ctx, options)

	s.verifyReplies(options, append(replies, result.Replies...), result, err)
	var miss *coflow.MissError
	switch {
	case err == nil:
		s.countEvent("complete")
	case errors.As(err, &miss) && miss.Reason != coflow.MissNodeLost:
		s.countEvent(miss.Reason.String())
	case errors.Is(err, context.Canceled):
		s.countEvent("cancelled before the start")
	case errors.Is(err, coflow.ErrUnavailable):
		s.countEvent("unavailable")
		time.Sleep(5 * time.Millisecond)
	default:
		s.t.Errorf("unexpected error: %v", err)
	}
}

func (s *soak) verifyReplies(
	options coflow.GatherOptions, replies []coflow.Reply, result coflow.Result, err error,
) {
	hasResult := map[int]bool{}
	replyCount := 0
	for _, reply := range replies {
		if hasResult[reply.ShardIndex] {
			s.t.Errorf("shard %d has two results", reply.ShardIndex)
		}
		hasResult[reply.ShardIndex] = true
		if reply.Err == nil {
			replyCount++
			if !bytes.Equal(reply.Payload, computeReply(options.Request, options.ShardIDs[reply.ShardIndex])) {
				s.t.Errorf("the reply of shard %d is wrong", reply.ShardIndex)
			}
		} else if errors.Is(reply.Err, coflow.ErrDataLoss) || errors.Is(reply.Err, coflow.ErrInvalidArgument) {
			s.t.Errorf("unexpected error of shard %d: %v", reply.ShardIndex, reply.Err)
		}
	}
	expectEqual(s.t, "the reply count", result.ReplyCount, replyCount)
	if err == nil {
		expectEqual(s.t, "the reply count of a success", replyCount, len(options.ShardIDs))
	}
	if result.Status == coflow.StatusMissed {
		expectEqual(s.t, "the absent count", len(result.AbsentShards), len(options.ShardIDs)-replyCount)
	}
}

// abortAfterTimeout ends the process with every goroutine's stack, unless its timer is stopped.
func abortAfterTimeout(operation string) *time.Timer {
	return time.AfterFunc(longTimeout, func() {
		pprof.Lookup("goroutine").WriteTo(os.Stderr, 2)
		panic(fmt.Sprintf("%s has not returned in %v", operation, longTimeout))
	})
}

// runGoroutines calls function with each index below count, and waits for the calls.
func runGoroutines(count int, function func(index int)) {
	var goroutines sync.WaitGroup
	goroutines.Add(count)
	for index := 0; index < count; index++ {
		go func(index int) {
			defer goroutines.Done()
			function(index)
		}(index)
	}
	goroutines.Wait()
}

// runCallers returns once ctx is done or client is closed.
func (s *soak) runCallers(ctx context.Context, host int, client *coflow.Client) {
	runGoroutines(soakCallerCount, func(int) {
		for random := s.createRandom(); ctx.Err() == nil; {
			if _, err := client.GetHostID(); err != nil {
				return
			}
			s.runGather(random, host, client)
		}
	})
}

// runClients opens a new client of host whenever the previous one has been closed.
func (s *soak) runClients(ctx context.Context, host int) {
	for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
		var client *coflow.Client
		var err error
		if host < soakDaemonCount {
			client, err = coflow.Connect(s.cluster.getSocketPath(host))
		} else {
			client, err = coflow.StartEmbedded(s.cluster.getEmbeddedOptions(host))
		}
		if err == nil {
			if err = s.serveShards(host, client); err == nil {
				s.runCallers(ctx, host, client)
			}
			timer := abortAfterTimeout("Close")
			client.Close()
			timer.Stop()
		}
		if err != nil && !errors.Is(err, coflow.ErrUnavailable) {
			s.t.Errorf("unexpected error on host %d: %v", host, err)
			return
		}
	}
}

func (s *soak) restartDaemon(random *rand.Rand) {
	host := random.Intn(soakDaemonCount)
	// A daemon that is still starting would die of SIGTERM.
	s.cluster.waitForDaemon(host).Close()
	if random.Intn(2) == 0 {
		s.cluster.stopDaemon(host, syscall.SIGKILL)
		s.countEvent("daemon killed")
	} else {
		s.cluster.stopDaemon(host, syscall.SIGTERM)
		s.countEvent("daemon terminated")
	}
	s.cluster.startDaemon(host)
}

// runPhase leaves only openClients open, which are indexed by host.
func (s *soak) runPhase(openClients map[int]*coflow.Client, duration time.Duration) {
	s.eventCounts = map[string]int{}
	ctx, cancel := context.WithCancel(background)
	hasEnded := make(chan struct{})
	defer func() {
		cancel()
		<-hasEnded
		s.t.Log("events:", s.eventCounts)
	}()
	go func() {
		defer close(hasEnded)
		runGoroutines(soakHostCount+1, func(host int) {
			switch client := openClients[host]; {
			case client != nil:
				s.runCallers(ctx, host, client)
			case host == soakHostCount:
				for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
					runtime.GC()
				}
			default:
				s.runClients(ctx, host)
			}
		})
	}()
	random := s.createRandom()
	for startTime := time.Now(); time.Since(startTime) < duration || !s.hasRequiredEvents(); {
		if time.Since(startTime) > duration+2*longTimeout {
			s.t.Fatalf("the phase must have each of the events %q", requiredEvents)
		}
		time.Sleep(time.Duration(random.Int63n(int64(time.Second))))
		s.restartDaemon(random)
	}
}

type resourceUsage struct{ goroutineCount, descriptorCount, goHeapBytes, nativeHeapBytes int }

func measureResources(t *testing.T) resourceUsage {
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	descriptors, err := os.ReadDir("/proc/self/fd")
	requireSuccess(t, err)
	return resourceUsage{runtime.NumGoroutine(), len(descriptors), int(statistics.HeapAlloc),
		nativeheap.GetAllocatedBytes()}
}

// verifyOpenNodeBytes waits because the node retains each reply until the deadline of its gather.
func verifyOpenNodeBytes(t *testing.T, maxBytes int) {
	var allocatedBytes int
	defer func() { t.Logf("C heap with the open node: %d bytes; limit: %d", allocatedBytes, maxBytes) }()
	waitUntil(t, "the C heap with the open node is within the limit", func() bool {
		allocatedBytes = measureResources(t).nativeHeapBytes
		return allocatedBytes <= maxBytes
	})
}

// TestSoak runs callers and handlers under restarts of daemons, cancellation, garbage collection,
// panics, and stops from callbacks. It verifies every byte, and that the process leaks nothing.
func TestSoak(t *testing.T) {
	discardLog(t)
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(soakMemoryLimit))
	s := &soak{t: t, cluster: createCluster(t, soakHostCount)}
	s.seed.Store(*soakSeed << 32)
	for host := 0; host < soakDaemonCount; host++ {
		s.cluster.startDaemon(host)
	}
	client := s.cluster.connect(0)
	requireSuccess(t, s.serveShards(0, client))
	limit := measureResources(t)

	s.runPhase(map[int]*coflow.Client{0: client}, *soakDuration/10)
	before := measureResources(t)
	node := s.cluster.startEmbedded(soakOpenNodeHost)
	requireSuccess(t, s.serveShards(soakOpenNodeHost, node))
	s.runPhase(map[int]*coflow.Client{0: client, soakOpenNodeHost: node}, *soakDuration)

	// libcoflow keeps up to 4 MiB of finished requests for the next caller to free.
	limit.goHeapBytes, limit.nativeHeapBytes = before.goHeapBytes+1<<20, before.nativeHeapBytes+6<<20
	verifyOpenNodeBytes(t, limit.nativeHeapBytes+maxOpenNodeBytes)
	node.Close()
	var after resourceUsage
	defer func() { t.Logf("after the warm-up: %+v; at the end: %+v; limit: %+v", before, after, limit) }()
	waitUntil(t, "the resources are within the limit", func() bool {
		after = measureResources(t)
		return after.goroutineCount <= limit.goroutineCount && after.goHeapBytes <= limit.goHeapBytes &&
			after.descriptorCount <= limit.descriptorCount && after.nativeHeapBytes <= limit.nativeHeapBytes
	})
}
