package coflow_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"strings"
	"syscall"
	"testing"
	"time"

	"coflow"
)

// longTimeout never expires in a test that passes.
const longTimeout = 50 * time.Second

// cluster is a cluster file for hosts on the loopback interface. It starts no node by itself.
type cluster struct {
	t         *testing.T
	directory string
	ipAddress string
	addresses []string
	daemons   map[int]*exec.Cmd
}

func createCluster(t *testing.T, hostCount int) *cluster {
	// The path of t.TempDir can be too long for a Unix socket.
	directory, err := os.MkdirTemp("", "coflow-go-")
	requireSuccess(t, err)
	c := &cluster{t: t, directory: directory, daemons: map[int]*exec.Cmd{}}
	t.Cleanup(func() {
		for host := range c.daemons {
			c.stopDaemon(host, syscall.SIGKILL)
		}
		os.RemoveAll(directory)
	})
	// A random loopback address, so that a parallel test cannot take the port of a stopped node.
	random := rand.New(rand.NewSource(time.Now().UnixNano()))
	c.ipAddress = fmt.Sprintf("127.%d.%d.%d", 1+random.Intn(250), 1+random.Intn(250), 1+random.Intn(250))
	text := "link_mbps = 10000\n"
	for host := 0; host < hostCount; host++ {
		socket, err := net.ListenPacket("udp", c.ipAddress+":0")
		requireSuccess(t, err)
		defer socket.Close()
		c.addresses = append(c.addresses, socket.LocalAddr().String())
		text += fmt.Sprintf("[[hosts]]\nid = %d\nname = \"host%[1]d\"\naddress = %q\n",
			host, c.addresses[host])
	}
	key := "coflow-keys 1\n0 " + strings.Repeat("0123456789abcdef", 4) + " active\n"
	requireSuccess(t, os.WriteFile(c.getPath("cluster.toml"), []byte(text), 0o600))
	requireSuccess(t, os.WriteFile(c.getPath("cluster.key"), []byte(key), 0o600))
	return c
}

func (c *cluster) getPath(name string) string { return filepath.Join(c.directory, name) }

func (c *cluster) getSocketPath(host int) string { return c.getPath(fmt.Sprint(host, ".sock")) }

func (c *cluster) getEmbeddedOptions(host int) coflow.EmbeddedOptions {
	return coflow.EmbeddedOptions{ClusterFile: c.getPath("cluster.toml"), Host: fmt.Sprint(host)}
}

func (c *cluster) startDaemon(host int) {
	buildDirectory := os.Getenv("COFLOW_BUILD_DIRECTORY")
	if buildDirectory == "" {
		buildDirectory = "../build"
	}
	daemon := exec.Command(filepath.Join(buildDirectory, "bin/coflowd"), "--log-level", "error",
		"--cluster", c.getPath("cluster.toml"), "--host", fmt.Sprint(host),
		"--socket", c.getSocketPath(host), "--data-directory", c.getPath(fmt.Sprint(host, ".data")))
	daemon.Stderr = os.Stderr
	requireSuccess(c.t, daemon.Start())
	c.daemons[host] = daemon
}

func (c *cluster) stopDaemon(host int, signal syscall.Signal) {
	requireSuccess(c.t, c.daemons[host].Process.Signal(signal))
	if err := c.daemons[host].Wait(); signal != syscall.SIGKILL {
		requireSuccess(c.t, err)
	}
	delete(c.daemons, host)
}

// waitForDaemon returns the first client that the daemon of host accepts.
func (c *cluster) waitForDaemon(host int) *coflow.Client {
	var client *coflow.Client
	waitUntil(c.t, "the daemon accepts a client", func() bool {
		var err error
		client, err = coflow.Connect(c.getSocketPath(host))
		return err == nil
	})
	return client
}

func (c *cluster) connect(host int) *coflow.Client {
	client := c.waitForDaemon(host)
	c.t.Cleanup(func() { client.Close() })
	return client
}

func (c *cluster) startEmbedded(host int) *coflow.Client {
	client, err := coflow.StartEmbedded(c.getEmbeddedOptions(host))
	requireSuccess(c.t, err)
	c.t.Cleanup(func() { client.Close() })
	return client
}

// runInBothModes runs test with clients of the hosts 0 and 1: embedded, and through daemons.
func runInBothModes(t *testing.T, test func(t *testing.T, caller, server *coflow.Client)) {
	t.Run("embedded", func(t *testing.T) {
		c := createCluster(t, 2)
		test(t, c.startEmbedded(0), c.startEmbedded(1))
	})
	t.Run("daemon", func(t *testing.T) {
		c := createCluster(t, 2)
		c.startDaemon(0)
		c.startDaemon(1)
		test(t, c.connect(0), c.connect(1))
	})
}

// listShards returns the shards of a gather by host, which are all on host 1.
func listShards(count int) [][]coflow.HostID {
	shards := make([][]coflow.HostID, count)
	for index := range shards {
		shards[index] = []coflow.HostID{1}
	}
	return shards
}

func createOptions(service string, shardCount int) coflow.GatherOptions {
	return coflow.GatherOptions{Service: service, Shards: listShards(shardCount), Timeout: longTimeout}
}

type outcome struct {
	coflow.Result
	err error
}

func startGather(ctx context.Context, c *coflow.Client, options coflow.GatherOptions) chan outcome {
	outcomes := make(chan outcome, 1)
	go func() {
		result, err := c.Gather(ctx, options)
		outcomes <- outcome{result, err}
	}()
	return outcomes
}

func requireGather(t *testing.T, c *coflow.Client, options coflow.GatherOptions) coflow.Result {
	t.Helper()
	result, err := c.Gather(context.Background(), options)
	requireSuccess(t, err)
	return result
}

// listPayloads returns the payloads by shard index.
func listPayloads(result coflow.Result) []string {
	payloads := make([]string, result.ReplyCount+len(result.AbsentShards))
	for _, reply := range result.Replies {
		payloads[reply.ShardIndex] = string(reply.Payload)
	}
	return payloads
}

func echoRequest(_ context.Context, request *coflow.Request) ([]byte, error) {
	return request.Payload, nil
}

func makePointer[T any](value T) *T { return &value }

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("unexpected error: %v", err)
	}
}

func expectEqual[T any](t *testing.T, name string, actual, expected T) {
	t.Helper()
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("%s is %+v, expected %+v", name, actual, expected)
	}
}

func expectError(t *testing.T, err, expected error, expectedText string) {
	t.Helper()
	if !errors.Is(err, expected) || !strings.Contains(err.Error(), expectedText) {
		t.Errorf("the error is %q, expected %q with the text %q", err, expected, expectedText)
	}
}

func receive[T any](t *testing.T, channel <-chan T) T {
	t.Helper()
	timer := time.NewTimer(longTimeout)
	defer timer.Stop()
	select {
	case value := <-channel:
		return value
	case <-timer.C:
		t.Fatalf("received nothing in %v", longTimeout)
		panic("unreachable")
	}
}

func waitUntil(t *testing.T, description string, isTrue func() bool) {
	t.Helper()
	for deadline := time.Now().Add(longTimeout); !isTrue(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out waiting until %s", description)
		}
	}
}
