package coflow

// #include "native.h"
import "C"

import (
	"context"
	"fmt"
	"log"
	"reflect"
	"runtime"
	"runtime/debug"
	"strings"
	"sync"
	"time"
	"unsafe"
)

// Request is one request, as its handler receives it. The handler owns it, and may keep it.
type Request struct {
	Payload []byte
	// ShardID is the id that the caller chose for the shard, or else ShardIndex.
	ShardID uint64
	// ShardIndex is the shard's index in the caller's list.
	ShardIndex int
	// Version is that of the registration. For AnyVersion it is the caller's, if that has one.
	Version    string
	Metadata   Metadata
	GatherID   uint64 // The caller's GatherOptions.ID.
	CallerHost HostID
	CallerUID  uint32
}

func convertRequest(source *C.coflow_go_request) (*requestContext, *Request) {
	native := source.request
	request := &Request{
		Payload:    C.GoBytes(native.payload.data, C.int(native.payload.size)),
		ShardID:    uint64(source.shard_id),
		ShardIndex: int(native.shard_index),
		Version:    C.GoString(source.version),
		GatherID:   uint64(native.coflow_id),
		CallerHost: HostID(native.caller_host),
		CallerUID:  uint32(native.caller_uid),
	}
	for _, pair := range unsafe.Slice(source.metadata, source.metadata_count) {
		request.Metadata = append(request.Metadata,
			MetadataPair{string(viewBytes(pair.key)), string(viewBytes(pair.value))})
	}
	return &requestContext{native: native, deadlineNanoseconds: native.deadline_ns}, request
}

// runHandler answers the request, whatever the handler does.
func runHandler(s *service, ctx *requestContext, request *Request) {
	isAnswered := false
	defer func() {
		if !isAnswered {
			message := "the handler panicked with nil, or called runtime.Goexit"
			if value := recover(); value != nil {
				message = fmt.Sprintf("the handler panicked: %v", value)
			}
			log.Printf("coflow: service %q: %s\n%s", s.name, message, debug.Stack())
			failRequest(ctx.detach(), Error{ErrInternal, message})
		}
	}()
	if reply, err := s.handler(ctx, request); err != nil {
		converted := convertHandlerError(err) // It runs the handler's code too.
		failRequest(ctx.detach(), converted)
	} else {
		replyToRequest(ctx.detach(), reply)
	}
	isAnswered = true
}

// isInHandler reports whether runHandler is on the stack of this goroutine.
func isInHandler() bool {
	functionName := runtime.FuncForPC(reflect.ValueOf(runHandler).Pointer()).Name()
	programCounters := make([]uintptr, 64)
	for runtime.Callers(0, programCounters) == len(programCounters) {
		programCounters = make([]uintptr, 2*len(programCounters))
	}
	frames := runtime.CallersFrames(programCounters[:runtime.Callers(0, programCounters)])
	for {
		frame, hasNext := frames.Next()
		if frame.Function == functionName {
			return true
		}
		if !hasNext {
			return false
		}
	}
}

// replyToRequest has no result, because the caller of the gather gets any error.
func replyToRequest(native *C.coflow_request, reply []byte) {
	if len(reply) == 0 {
		C.coflow_reply(native, nil, 0)
	} else {
		C.coflow_reply(native, unsafe.Pointer(&reply[0]), C.size_t(len(reply)))
	}
}

func failRequest(native *C.coflow_request, err Error) {
	message := C.CString(strings.ReplaceAll(err.Message, "\x00", `\x00`))
	defer C.free(unsafe.Pointer(message))
	C.coflow_fail_request(native, C.coflow_error(err.Code), message)
}

// requestKey is the context key of a handler's *requestContext.
type requestKey struct{}

// requestContext is the context of a handler. It starts a timer and watches the request only once
// the handler uses it, because both cost more than a short handler.
type requestContext struct {
	deadlineNanoseconds C.int64_t

	mutex  sync.RWMutex      // A nested gather holds it for reading while it starts.
	native *C.coflow_request // Nil once the handler has returned.

	startOnce sync.Once
	started   context.Context
	stop      func() // Guarded by mutex.
}

func (r *requestContext) Deadline() (time.Time, bool) { return r.start().Deadline() }
func (r *requestContext) Done() <-chan struct{}       { return r.start().Done() }
func (r *requestContext) Err() error                  { return r.start().Err() }

// Value forwards other keys, so that a derived context needs no goroutine to watch this one.
func (r *requestContext) Value(key any) any {
	if key == (requestKey{}) {
		return r
	}
	return r.start().Value(key)
}

func (r *requestContext) start() context.Context {
	r.startOnce.Do(func() {
		deadline := convertTime(r.deadlineNanoseconds)
		ctx, cancel := context.WithDeadline(context.Background(), deadline)
		r.started = ctx
		// libcoflow cancels the request at the deadline too, but the error must then be that of the
		// timer.
		cancelEarly := func() {
			if time.Now().Before(deadline) {
				cancel()
			}
		}
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if r.native == nil {
			cancel()
			return
		}
		if C.coflow_is_request_cancelled(r.native) != 0 {
			cancelEarly() // The notifier would do so only after this call.
		}
		token := addCallback(cancelEarly)
		r.stop = func() {
			removeCallback(token)
			cancel()
		}
		C.coflow_go_watch_cancellation(r.native, token)
	})
	return r.started
}

// detach cancels the context, and returns the request for its answer.
func (r *requestContext) detach() *C.coflow_request {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.stop != nil {
		r.stop()
	}
	native := r.native
	r.native = nil
	return native
}
