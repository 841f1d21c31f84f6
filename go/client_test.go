package coflow_test

import (
	"syscall"
	"testing"

	"coflow"
)

func TestCloseFromOnReplyEndsTheGatherAndRefusesLaterCalls(t *testing.T) {
	runInBothModes(t, func(t *testing.T, caller, server *coflow.Client) {
		serveBlockingShards(t, server)
		clientCopy := *caller
		options := createOptions("block", 2)
		options.OnReply = func(coflow.Reply) { caller.Close() }

		result, err := caller.Gather(background, options)

		expectError(t, err, coflow.ErrUnavailable, "")
		expectEqual(t, "the absent shards", result.AbsentShards, []int{1})
		for _, client := range []*coflow.Client{caller, &clientCopy} {
			_, gatherError := client.Gather(background, options)
			_, idError := client.GetHostID()
			_, findError := client.FindHost("host0")
			for _, err := range []error{
				gatherError, idError, findError,
				client.Serve("echo", echoRequest, coflow.ServeOptions{}),
				client.UpdateService("echo", coflow.ServiceUpdate{}),
				client.StopServing("echo", 0),
			} {
				expectError(t, err, coflow.ErrUnavailable, "the client is closed")
			}
			requireSuccess(t, client.Close())
		}
	})
}

func TestJoinerServesAndCalls(t *testing.T) {
	c := createCluster(t, 1)
	seed := c.startEmbedded(0)
	joiner, err := coflow.JoinCluster(coflow.JoinOptions{
		Seeds: c.addresses[0], KeyFile: c.getPath("cluster.key"), Name: "joiner", BindAddress: c.ipAddress})
	requireSuccess(t, err)
	defer joiner.Close()
	requireSuccess(t, seed.Serve("echo", echoRequest, coflow.ServeOptions{ShardIDs: []uint64{0}}))
	requireSuccess(t, joiner.Serve("echo", echoRequest, coflow.ServeOptions{ShardIDs: []uint64{1}}))

	result := requireGather(t, joiner, coflow.GatherOptions{
		Service: "echo", ShardIDs: []uint64{0, 1}, Request: []byte("hello"), Timeout: longTimeout})

	expectEqual(t, "the payloads", listPayloads(result), []string{"hello", "hello"})
	id, err := joiner.GetHostID()
	requireSuccess(t, err)
	foundID, err := joiner.FindHost("joiner")
	requireSuccess(t, err)
	expectEqual(t, "the id that FindHost returns", foundID, id)
}

func TestDaemonCrashEndsTheGatherAndKeepsTheService(t *testing.T) {
	c := createCluster(t, 2)
	c.startDaemon(0)
	c.startDaemon(1)
	client := c.connect(1)
	contexts := serveBlockingShards(t, client)
	outcomes := startGather(background, client, createOptions("block", 2))
	handlerContext := receive(t, contexts)

	c.stopDaemon(1, syscall.SIGKILL)

	expectError(t, receive(t, outcomes).err, coflow.ErrUnavailable, "node lost")
	receive(t, handlerContext.Done())
	c.startDaemon(1)
	waitUntil(t, "the service answers again", func() bool {
		_, err := client.Gather(background, createOptions("block", 1))
		return err == nil
	})
}

func TestFailedStartNamesItsCause(t *testing.T) {
	c := createCluster(t, 1)
	_, err := coflow.Connect(c.getSocketPath(0))
	expectError(t, err, coflow.ErrUnavailable, "0.sock")
	_, err = coflow.Connect("a\x00b")
	expectError(t, err, coflow.ErrInvalidArgument, "socketPath")
	_, err = coflow.StartEmbedded(coflow.EmbeddedOptions{ClusterFile: c.getPath("absent.toml"), Host: "0"})
	expectError(t, err, coflow.ErrNotFound, "absent.toml")
	_, err = coflow.JoinCluster(coflow.JoinOptions{KeyFile: c.getPath("cluster.key")})
	expectError(t, err, coflow.ErrInvalidArgument, "seed")
}
