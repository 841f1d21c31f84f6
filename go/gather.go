package coflow

// #include "native.h"
import "C"

import (
	"context"
	"sync"
	"time"
	"unsafe"
)

// MaxTimeout limits GatherOptions.Timeout, and applies in place of a context's later deadline.
const MaxTimeout = 60 * time.Second

// GatherOptions describes a gather. It needs Service, and ShardIDs or Shards.
type GatherOptions struct {
	Service string
	// ShardIDs names the shards to ask, whose replicas the node finds. Beside Shards it is optional.
	ShardIDs []uint64
	// Shards lists the replicas of each shard, for a gather by host.
	Shards [][]HostID

	Request       []byte   // Sent to every shard.
	ShardRequests [][]byte // One request for each shard, in place of Request.
	Metadata      Metadata // A nested gather also inherits its parent's pairs with other keys.

	// Timeout counts from the call, and is needed only if the context has no deadline. The earlier
	// of the two applies, and no gather lasts longer than MaxTimeout.
	Timeout time.Duration
	// Version selects the registrations that answer. If it is nil, the node chooses one.
	Version *string
	// PreferredHosts are asked first, if they have a healthy replica.
	PreferredHosts []HostID
	// MinReplyCount stops the gather after this many replies. Errors do not count.
	MinReplyCount int
	// RequiredReplyCount is how many replies make the gather worth running; by default all. The
	// other shards are still awaited until the deadline.
	RequiredReplyCount int
	// ExpectedHandlerTime helps overloaded shards to choose which gathers to demote.
	ExpectedHandlerTime time.Duration
	// ServiceOwnerUID is the user who serves Service; by default the caller.
	ServiceOwnerUID *uint32
	Weight          uint32 // The gather's worth beside the user's other coflows; by default 1.
	ID              uint64 // A label for handlers and for `coflow explain`.

	// OnReply gets each shard's result as it arrives. Result.Replies then stays empty.
	OnReply func(Reply)
	// OnUpdate gets each change before the end, such as the notice that the deadline is at risk.
	OnUpdate func(Update)
}

// Gather sends a request to each shard, and waits until the gather ends. Cancelling ctx cancels the
// gather and its handlers. If ctx derives from a handler's context, the gather is nested in that
// handler's request. OnReply and OnUpdate run on the calling goroutine, and may block.
//
// The error is nil if every shard replied, or as many as MinReplyCount or RequiredReplyCount. It is
// a *MissError if the gather ran and fewer replied, and the Result then has those that did.
func (c *Client) Gather(ctx context.Context, options GatherOptions) (Result, error) {
	if err := ctx.Err(); err != nil {
		return Result{}, err
	}
	gather := &runningGather{options: &options, isReady: make(chan struct{}, 1)}
	token := addCallback(gather.notify)
	defer removeCallback(token)
	if err := gather.start(ctx, c.connection, token); err != nil {
		return Result{}, err
	}
	defer gather.free()
	return gather.collect(ctx)
}

type runningGather struct {
	options    *GatherOptions
	isReady    chan struct{}
	native     *C.coflow_go_gather
	hasEnded   bool
	hasReplied []bool // By shard index.
	shardError error  // The first one.
	result     Result
}

func (g *runningGather) notify() {
	select {
	case g.isReady <- struct{}{}:
	default:
	}
}

func (g *runningGather) start(ctx context.Context, c *connection, token C.uintptr_t) error {
	var a arguments
	converted := convertGatherOptions(&a, g.options)
	converted.token = token
	g.hasReplied = make([]bool, converted.shard_count)
	deadline, hasDeadline := ctx.Deadline()
	if !hasDeadline && g.options.Timeout == 0 {
		a.reject("a gather needs a Timeout, or a context with a deadline")
	}
	return c.call(&a, func(handle *C.coflow_client) error {
		if parent, ok := ctx.Value(requestKey{}).(*requestContext); ok {
			parent.mutex.RLock()
			defer parent.mutex.RUnlock()
			converted.options.parent = parent.native
		}
		timeout := g.options.Timeout
		if timeout == 0 {
			timeout = MaxTimeout
		}
		if remaining := time.Until(deadline); hasDeadline && remaining < timeout {
			if remaining <= 0 {
				return context.DeadlineExceeded
			}
			timeout = remaining
		}
		converted.options.timeout_ns = C.int64_t(timeout)
		var native *C.coflow_go_gather
		code, errno := C.coflow_go_start_gather(handle, &converted, &native)
		g.native = native
		return convertResult(code, errno)
	})
}

// convertGatherOptions leaves the timeout, the parent and the token unset.
func convertGatherOptions(a *arguments, source *GatherOptions) C.coflow_go_gather_arguments {
	shardCount := len(source.Shards)
	if shardCount == 0 {
		shardCount = len(source.ShardIDs)
	}
	converted := C.coflow_go_gather_arguments{
		shard_count:     C.size_t(shardCount),
		streams_results: source.OnReply != nil,
		streams_updates: source.OnUpdate != nil,
	}
	options, extras, selection := &converted.options, &converted.extras, &converted.selection
	options.service = a.copyString("Service", source.Service)
	options.request = copyBytes(a, source.Request)
	options.service_owner_uid = a.copyOptionalNumber(source.ServiceOwnerUID)
	options.coflow_id = C.uint64_t(source.ID)
	options.min_reply_count = a.convertCount("MinReplyCount", source.MinReplyCount)
	options.weight = C.uint32_t(source.Weight)
	extras.expected_handler_time_ns = C.int64_t(source.ExpectedHandlerTime)
	extras.required_reply_count = a.convertCount("RequiredReplyCount", source.RequiredReplyCount)
	selection.version = a.copyOptionalString("Version", source.Version)
	selection.shard_ids, selection.shard_id_count = copyNumbers[C.uint64_t](a, source.ShardIDs)
	selection.preferred_hosts, selection.preferred_host_count =
		copyNumbers[C.uint16_t](a, source.PreferredHosts)

	var shards []C.coflow_shard
	shards, options.shards = allocate[C.coflow_shard](a, len(source.Shards))
	options.shard_count = C.size_t(len(shards))
	for index, replicas := range source.Shards {
		shards[index].replicas, shards[index].replica_count = copyNumbers[C.uint16_t](a, replicas)
	}

	var pairs []C.coflow_metadata_pair
	pairs, extras.metadata = allocate[C.coflow_metadata_pair](a, len(source.Metadata))
	extras.metadata_count = C.size_t(len(pairs))
	for index, pair := range source.Metadata {
		pairs[index].key, pairs[index].value = copyBytes(a, pair.Key), copyBytes(a, pair.Value)
	}

	if requestCount := len(source.ShardRequests); requestCount != 0 {
		if requestCount != shardCount {
			a.reject("ShardRequests must have one request for each of the %d shards, got %d",
				shardCount, requestCount)
		}
		var requests []C.coflow_bytes
		requests, options.shard_requests = allocate[C.coflow_bytes](a, requestCount)
		for index, request := range source.ShardRequests {
			requests[index] = copyBytes(a, request)
		}
	}
	return converted
}

func (g *runningGather) collect(ctx context.Context) (Result, error) {
	if g.options.OnReply == nil {
		g.result.Replies = make([]Reply, 0, len(g.hasReplied))
	}
	done := ctx.Done()
	if done != nil && (g.options.OnReply != nil || g.options.OnUpdate != nil) {
		defer g.watchContext(ctx)() // A callback may block this goroutine.
		done = nil
	}
	for {
		select {
		case <-done:
			done = nil
			g.cancelUnlessExpired(ctx)
		case <-g.isReady:
			events := g.takeEvents()
			g.deliverEvents(events)
			if g.hasEnded {
				err := g.finishResult(events)
				return g.result, err
			}
		}
	}
}

// watchContext cancels the gather with ctx, in a new goroutine. The returned function ends that.
func (g *runningGather) watchContext(ctx context.Context) func() {
	var mutex sync.Mutex // Keeps g.native from being freed during the cancellation.
	isStopped := false
	stopped := make(chan struct{})
	go func() {
		select {
		case <-ctx.Done():
			mutex.Lock()
			defer mutex.Unlock()
			if !isStopped {
				g.cancelUnlessExpired(ctx)
			}
		case <-stopped:
		}
	}()
	return func() {
		mutex.Lock()
		defer mutex.Unlock()
		isStopped = true
		close(stopped)
	}
}

// cancelUnlessExpired leaves a gather at its deadline to libcoflow, which reports that reason.
func (g *runningGather) cancelUnlessExpired(ctx context.Context) {
	if ctx.Err() != context.DeadlineExceeded {
		C.coflow_go_cancel_gather(g.native)
	}
}

func (g *runningGather) takeEvents() *C.coflow_go_events {
	events := C.coflow_go_take_events(g.native)
	g.hasEnded = bool(events.has_ended)
	return events
}

// deliverEvents starts with the updates, so that a backlog of replies does not delay a notice.
func (g *runningGather) deliverEvents(events *C.coflow_go_events) {
	for index := range events.updates[:events.update_count] {
		g.options.OnUpdate(convertUpdate(&events.updates[index]))
	}
	results := unsafe.Slice(events.results, events.result_count)
	for index := range results {
		reply := convertReply(&results[index])
		if reply.Err == nil {
			g.hasReplied[reply.ShardIndex] = true
			g.result.ReplyCount++
		} else if g.shardError == nil {
			g.shardError = reply.Err
		}
		if g.options.OnReply != nil {
			g.options.OnReply(reply)
		} else {
			g.result.Replies = append(g.result.Replies, reply)
		}
	}
}

// finishResult returns the gather's error.
func (g *runningGather) finishResult(events *C.coflow_go_events) error {
	result := &g.result
	for index, hasReplied := range g.hasReplied {
		if !hasReplied {
			result.AbsentShards = append(result.AbsentShards, index)
		}
	}
	if events.error != C.COFLOW_OK {
		return &Error{Code(events.error), C.GoString(&events.error_message[0])}
	}
	result.Status = Status(events.final_update.status)
	result.MissReason = MissReason(events.final_update.miss_reason)
	result.Version = C.GoString(&events.version[0])
	requiredCount := g.options.RequiredReplyCount
	if result.Status == StatusComplete || result.MissReason == MissEnoughReplies ||
		(requiredCount > 0 && result.ReplyCount >= requiredCount) {
		return nil
	}
	cause := missCauses[result.MissReason]
	if cause == nil {
		cause = g.shardError
	}
	return &MissError{result.MissReason, result.ReplyCount, len(g.hasReplied), cause}
}

// free first cancels a gather that is still running, because a callback has panicked.
func (g *runningGather) free() {
	if !g.hasEnded {
		C.coflow_go_cancel_gather(g.native)
	}
	for !g.hasEnded {
		<-g.isReady
		g.takeEvents()
	}
	C.coflow_go_free_gather(g.native)
}
