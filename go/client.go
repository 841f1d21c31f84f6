package coflow

// #include "native.h"
import "C"

import "sync"

// HostID identifies a host of the cluster.
type HostID uint16

// UnknownHost is the host of an error that no replica returned.
const UnknownHost HostID = C.COFLOW_UNKNOWN_HOST

// Client is a connection to this host's node. Create one with Connect, StartEmbedded or
// JoinCluster, and share it between goroutines.
type Client struct {
	*connection // A pointer, so that a copy of a Client cannot keep a freed handle.
}

type connection struct {
	handleMutex sync.RWMutex     // Each C call on handle holds it for reading.
	handle      *C.coflow_client // Nil once it has been freed.

	closeOnce sync.Once
	isClosing chan struct{}
	isClosed  chan struct{}

	lookupSlots chan struct{} // Limits the threads that FindHost blocks.

	servicesMutex sync.Mutex
	services      map[*service]struct{} // Until their last handlers return.
}

// EmbeddedOptions describes a node of the cluster file that runs inside this process.
type EmbeddedOptions struct {
	ClusterFile string
	Host        string // This host's name or id in the cluster file.
	// If SocketPath is set, the node also serves the host's other jobs and the coflow command there.
	SocketPath string
	// DataDirectory is needed only if those jobs use stored coflows.
	DataDirectory string
}

// JoinOptions describes a node that runs inside this process and joins without a cluster file. Only
// Seeds is required.
type JoinOptions struct {
	// Seeds is "host:port" of any running node, or several with commas between them. If only this
	// node's own address responds, it starts a new cluster.
	Seeds          string
	KeyFile        string // By default /etc/coflow/cluster.key.
	Name           string // By default the machine's host name.
	Rack           string
	Zone           string
	BindAddress    string  // By default all addresses, and a free port.
	Address        string  // Where other hosts reach this one; by default what the seed sees.
	LinkMbps       float64 // By default the cluster's.
	MetricsAddress string  // "host:port" for Prometheus.
	SocketPath     string  // As in EmbeddedOptions.
}

// GetLibraryVersion returns the release of libcoflow, such as "0.7.0".
func GetLibraryVersion() string { return C.GoString(C.coflow_get_version()) }

// Connect connects to the local coflowd. An empty socketPath means $COFLOW_SOCKET, or else
// /run/coflow/coflowd.sock. The client reconnects after a restart of the daemon.
func Connect(socketPath string) (*Client, error) {
	var a arguments
	path := a.copyNonEmptyString("socketPath", socketPath)
	return openClient(&a, func(handle **C.coflow_client) error {
		code, errno := C.coflow_connect(path, handle)
		return convertResult(code, errno)
	})
}

// StartEmbedded runs this host's node inside the process, in place of coflowd, until Close.
func StartEmbedded(options EmbeddedOptions) (*Client, error) {
	var a arguments
	clusterFile := a.copyString("ClusterFile", options.ClusterFile)
	host := a.copyString("Host", options.Host)
	dataDirectory := a.copyString("DataDirectory", options.DataDirectory)
	socketPath := a.copyString("SocketPath", options.SocketPath)
	return openClient(&a, func(handle **C.coflow_client) error {
		code, errno := C.coflow_start_embedded(clusterFile, host, dataDirectory, socketPath, handle)
		return convertResult(code, errno)
	})
}

// JoinCluster is StartEmbedded for a node that is not in the cluster file.
func JoinCluster(options JoinOptions) (*Client, error) {
	var a arguments
	converted := C.coflow_join_options{
		seeds:           a.copyString("Seeds", options.Seeds),
		key_file:        a.copyString("KeyFile", options.KeyFile),
		name:            a.copyString("Name", options.Name),
		rack:            a.copyString("Rack", options.Rack),
		zone:            a.copyString("Zone", options.Zone),
		bind_address:    a.copyString("BindAddress", options.BindAddress),
		address:         a.copyString("Address", options.Address),
		link_mbps:       C.double(options.LinkMbps),
		metrics_address: a.copyString("MetricsAddress", options.MetricsAddress),
		socket_path:     a.copyString("SocketPath", options.SocketPath),
	}
	return openClient(&a, func(handle **C.coflow_client) error {
		code, errno := C.coflow_join_cluster(&converted, handle)
		return convertResult(code, errno)
	})
}

func openClient(a *arguments, open func(handle **C.coflow_client) error) (*Client, error) {
	defer a.free()
	if a.err != nil {
		return nil, a.err
	}
	if err := startNotifier(); err != nil {
		return nil, err
	}
	var handle *C.coflow_client
	if err := open(&handle); err != nil {
		return nil, err
	}
	C.coflow_allow_concurrent_notices(handle)
	return &Client{&connection{
		handle:      handle,
		isClosing:   make(chan struct{}),
		isClosed:    make(chan struct{}),
		lookupSlots: make(chan struct{}, 16),
		services:    map[*service]struct{}{},
	}}, nil
}

// call runs function with the handle, unless an argument is invalid or the client is closed. It
// frees the arguments.
func (c *connection) call(a *arguments, function func(handle *C.coflow_client) error) error {
	defer a.free()
	if a.err != nil {
		return a.err
	}
	c.handleMutex.RLock()
	defer c.handleMutex.RUnlock()
	if c.handle == nil {
		return newError(ErrUnavailable, "the client is closed")
	}
	return function(c.handle)
}

// Close stops every service as StopServing does with DefaultDrainTimeout, fails the running gathers
// with ErrUnavailable, and stops an embedded node. It returns after the handlers, except that it
// does not wait if a handler calls it. It may be called repeatedly, and always returns nil.
func (c *Client) Close() error {
	c.closeOnce.Do(func() { go c.close() })
	if !isInHandler() {
		<-c.isClosed
	}
	return nil
}

func (c *connection) close() {
	close(c.isClosing)
	C.coflow_shut_down_client(c.handle)
	c.handleMutex.Lock()
	handle := c.handle
	c.handle = nil
	c.handleMutex.Unlock()
	C.coflow_close_client(handle)
	c.waitForHandlers(func(*service) bool { return true })
	close(c.isClosed)
}

// GetHostID returns the id of this host. The id of a host that has joined can change.
func (c *Client) GetHostID() (HostID, error) {
	var id C.uint16_t
	err := c.call(&arguments{}, func(handle *C.coflow_client) error {
		code, errno := C.coflow_get_host_id(handle, &id)
		return convertResult(code, errno)
	})
	return HostID(id), err
}

// FindHost returns the id of the host that has name.
func (c *Client) FindHost(name string) (HostID, error) {
	var a arguments
	var id C.uint16_t
	convertedName := a.copyString("name", name)
	c.lookupSlots <- struct{}{}
	defer func() { <-c.lookupSlots }()
	err := c.call(&a, func(handle *C.coflow_client) error {
		code, errno := C.coflow_find_host(handle, convertedName, &id)
		return convertResult(code, errno)
	})
	return HostID(id), err
}
