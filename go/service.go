package coflow

// #include "native.h"
import "C"

import (
	"context"
	"runtime"
	"runtime/cgo"
	"sync"
	"sync/atomic"
	"time"
)

// AnyVersion is the version of a registration that serves all versions, such as an aggregator.
const AnyVersion = C.COFLOW_ANY_VERSION

// DefaultDrainTimeout is how long Close waits for the answers to running requests.
const DefaultDrainTimeout = 10 * time.Second

// Handler answers one request with a reply or an error. It must be idempotent, and it may block.
// It must not change a reply that it has returned. A panic or runtime.Goexit fails only the request.
//
// ctx has the request's deadline. It is cancelled once the answer is useless, and when the handler
// returns.
type Handler func(ctx context.Context, request *Request) ([]byte, error)

// ServeOptions describes a registration. The zero value serves gathers by host.
type ServeOptions struct {
	ShardIDs []uint64 // The shards that the handler answers for.
	Version  string
	// Weight is the version's share of the gathers that name none; by default 100.
	Weight *uint32
	// Concurrency is how many calls of the handler run at once; by default GOMAXPROCS. Further
	// requests wait in the node, which schedules them by deadline. Raise it for a handler that mostly
	// waits, such as an aggregator.
	Concurrency int
	// AllowedUIDs lists the users who may call the service, besides its owner and root.
	AllowedUIDs   []uint32
	AllowAllUsers bool
}

// ServiceUpdate changes a registration that has shard ids or a version. A nil field stays as it is.
type ServiceUpdate struct {
	ShardIDs []uint64 // Replaces the whole list. An empty list that is not nil removes every shard.
	Version  *string
	Weight   *uint32
	// CurrentVersion selects the registration, if the client has several for the service.
	CurrentVersion *string
}

type service struct {
	connection *connection
	handle     *C.coflow_client
	name       string
	handler    Handler
	// One handler at a time runs on the thread that received its request, which saves two context
	// switches. The others get goroutines, so that the concurrency needs no thread for each request.
	hasInlineHandler atomic.Bool
	goroutines       sync.WaitGroup
	isReleased       atomic.Bool // No further handler starts.
	hasEnded         chan struct{}
}

// Serve registers handler for the requests to the service name, until StopServing or Close, also
// across restarts of the daemon. It returns once other hosts can find the shards, and handler can
// run before that.
func (c *Client) Serve(name string, handler Handler, options ServeOptions) error {
	var a arguments
	if handler == nil {
		a.reject("handler must not be nil")
	}
	convertedName := a.copyString("name", name)
	shards := convertServedShards(&a, options.ShardIDs, &options.Version, options.Weight)
	concurrency := a.convertCount("Concurrency", options.Concurrency)
	if concurrency == 0 {
		concurrency = C.uint32_t(runtime.GOMAXPROCS(0))
	}
	// While one thread runs the inline handler, the second starts the goroutines.
	converted := C.coflow_serve_options{thread_count: 2}
	if concurrency == 1 {
		converted.thread_count = 1
	}
	converted.allowed_uids, converted.allowed_uid_count =
		copyNumbers[C.uint32_t](&a, options.AllowedUIDs)
	if options.AllowAllUsers {
		converted.allow_all_users = 1
	}
	return c.call(&a, func(handle *C.coflow_client) error {
		s := &service{
			connection: c.connection, handle: handle, name: name, handler: handler,
			hasEnded: make(chan struct{}),
		}
		c.servicesMutex.Lock()
		c.services[s] = struct{}{}
		c.servicesMutex.Unlock()
		code, errno := C.coflow_go_serve(
			handle, convertedName, C.uintptr_t(cgo.NewHandle(s)), &converted, concurrency, &shards)
		return convertResult(code, errno)
	})
}

func convertServedShards(
	a *arguments, shardIDs []uint64, version *string, weight *uint32,
) C.coflow_served_shards {
	shards := C.coflow_served_shards{
		version: a.copyOptionalString("Version", version),
		weight:  a.copyOptionalNumber(weight),
	}
	shards.shard_ids, shards.shard_id_count = copyNumbers[C.uint64_t](a, shardIDs)
	return shards
}

//export coflowGoHandleRequest
func coflowGoHandleRequest(handle C.uintptr_t, source *C.coflow_go_request) {
	s := cgo.Handle(handle).Value().(*service)
	// Before Go 1.21, each call from a thread of C takes five system calls.
	for hasRequest := true; hasRequest; hasRequest = bool(C.coflow_go_take_next_request(source)) {
		s.startHandler(convertRequest(source))
	}
}

func (s *service) startHandler(ctx *requestContext, request *Request) {
	if s.hasInlineHandler.CompareAndSwap(false, true) {
		s.runInlineHandler(ctx, request)
		return
	}
	s.goroutines.Add(1)
	go func() {
		defer s.goroutines.Done()
		runHandler(s, ctx, request)
	}()
}

// runInlineHandler blocks its thread for ever if the handler calls runtime.Goexit, because the end of
// a goroutine that C has started would end the process. hasInlineHandler then stays set, so a service
// loses at most one thread.
func (s *service) runInlineHandler(ctx *requestContext, request *Request) {
	hasReturned := false
	defer func() {
		if !hasReturned {
			// The handle is freed only after this handler has ended.
			C.coflow_abandon_handler_thread(s.handle)
		}
	}()
	runHandler(s, ctx, request)
	hasReturned = true
	s.hasInlineHandler.Store(false)
}

//export coflowGoReleaseService
func coflowGoReleaseService(handle C.uintptr_t) {
	s := cgo.Handle(handle).Value().(*service)
	cgo.Handle(handle).Delete()
	s.isReleased.Store(true)
	go func() {
		s.goroutines.Wait()
		s.connection.servicesMutex.Lock()
		delete(s.connection.services, s)
		s.connection.servicesMutex.Unlock()
		close(s.hasEnded)
	}()
}

// UpdateService changes this client's registration for the service name. It returns once other
// hosts know the change, and the requests for what it removes are answered, or after
// DefaultDrainTimeout. So a handler that removes its own shard calls it in a new goroutine.
func (c *Client) UpdateService(name string, update ServiceUpdate) error {
	var a arguments
	convertedName := a.copyString("name", name)
	currentVersion := a.copyOptionalString("CurrentVersion", update.CurrentVersion)
	shards := convertServedShards(&a, update.ShardIDs, update.Version, update.Weight)
	return c.call(&a, func(handle *C.coflow_client) error {
		code, errno := C.coflow_update_service(handle, convertedName, currentVersion, &shards)
		return convertResult(code, errno)
	})
}

// StopServing sends new requests for the service name to other processes and replicas, and cancels
// those that are still unanswered after timeout. It returns after the service's handlers, except
// that it does not wait if a handler calls it.
func (c *Client) StopServing(name string, timeout time.Duration) error {
	return c.stopServing(name, nil, timeout)
}

// StopServingVersion is StopServing for only the registrations that have version.
func (c *Client) StopServingVersion(name, version string, timeout time.Duration) error {
	return c.stopServing(name, &version, timeout)
}

func (c *connection) stopServing(name string, version *string, timeout time.Duration) error {
	var a arguments
	convertedName := a.copyString("name", name)
	convertedVersion := a.copyOptionalString("version", version)
	stop := func(handle *C.coflow_client) error {
		code, errno := C.coflow_stop_serving_version(
			handle, convertedName, convertedVersion, C.int64_t(timeout))
		return convertResult(code, errno)
	}
	if isInHandler() {
		// libcoflow does not wait for the answers if a callback stops the service.
		return c.call(&a, func(handle *C.coflow_client) error { return c.runAsCallback(handle, stop) })
	}
	if err := c.call(&a, stop); err != nil {
		return err
	}
	c.waitForHandlers(func(s *service) bool { return s.name == name && s.isReleased.Load() })
	return nil
}

// runAsCallback runs function on the client's I/O thread, and waits for it. Once Close has started,
// libcoflow may drop the callback, and runAsCallback may then return nil without running function.
func (c *connection) runAsCallback(
	handle *C.coflow_client, function func(*C.coflow_client) error,
) error {
	var once sync.Once
	result := make(chan error, 1)
	token := addCallback(func() { once.Do(func() { result <- function(handle) }) })
	defer removeCallback(token)
	code, errno := C.coflow_go_post_callback(handle, token)
	if err := convertResult(code, errno); err != nil {
		return err
	}
	select {
	case err := <-result:
		return err
	case <-c.isClosing:
		once.Do(func() {}) // Waits for a running function, and prevents a later start.
		return nil
	}
}

func (c *connection) waitForHandlers(matches func(*service) bool) {
	var services []*service
	c.servicesMutex.Lock()
	for s := range c.services {
		if matches(s) {
			services = append(services, s)
		}
	}
	c.servicesMutex.Unlock()
	for _, s := range services {
		<-s.hasEnded
	}
}
