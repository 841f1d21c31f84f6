package coflow

// #include "native.h"
import "C"

import "time"

// Status moves from pending to admitted or demoted, and then to complete or missed. The middle step
// can be skipped.
type Status int32

// The statuses of a gather.
const (
	StatusPending  Status = C.COFLOW_STATUS_PENDING
	StatusAdmitted Status = C.COFLOW_STATUS_ADMITTED
	StatusDemoted  Status = C.COFLOW_STATUS_DEMOTED
	StatusComplete Status = C.COFLOW_STATUS_COMPLETE
	StatusMissed   Status = C.COFLOW_STATUS_MISSED
)

var statusNames = map[Status]string{
	StatusPending:  "pending",
	StatusAdmitted: "admitted",
	StatusDemoted:  "demoted",
	StatusComplete: "complete",
	StatusMissed:   "missed",
}

func (s Status) String() string { return formatEnumerator(statusNames, s) }

// MissReason says why a gather ended without a reply from every shard.
type MissReason int32

// The reasons of a miss.
const (
	MissNone          MissReason = C.COFLOW_MISS_NONE
	MissDeadline      MissReason = C.COFLOW_MISS_DEADLINE
	MissCancelled     MissReason = C.COFLOW_MISS_CANCELLED
	MissRefused       MissReason = C.COFLOW_MISS_REFUSED        // A host that it needs is overloaded.
	MissEnoughReplies MissReason = C.COFLOW_MISS_ENOUGH_REPLIES // It reached MinReplyCount.
	MissShardFailed   MissReason = C.COFLOW_MISS_SHARD_FAILED   // Some result is an error.
	MissNodeLost      MissReason = C.COFLOW_MISS_NODE_LOST      // The client lost its daemon.
)

var missReasonNames = map[MissReason]string{
	MissNone:          "none",
	MissDeadline:      "deadline",
	MissCancelled:     "cancelled",
	MissRefused:       "refused",
	MissEnoughReplies: "enough replies",
	MissShardFailed:   "shard failed",
	MissNodeLost:      "node lost",
}

func (r MissReason) String() string { return formatEnumerator(missReasonNames, r) }

// Reply is the result of one shard: its verified reply, or the error of the last replica tried.
type Reply struct {
	ShardIndex int    // The index in GatherOptions.ShardIDs or GatherOptions.Shards.
	Host       HostID // The replica that answered.
	Payload    []byte // The caller owns it. It is nil if Err is not.
	Err        error  // An *Error.
	Timing     Timing
}

// UnknownDuration is a part of a Timing that was not measured, for example by a host of 0.6.0.
const UnknownDuration time.Duration = -1

// Timing says where the time of one shard went. Its six durations add up to the result's latency.
type Timing struct {
	RequestDelay time.Duration // Until the request left for the replica that answered.
	NetworkTime  time.Duration // In both directions, with relays, grants and retries.
	HostDelay    time.Duration // The replica's node was paused or short of CPU.
	QueueTime    time.Duration // The wait for a worker.
	HandlerTime  time.Duration
	// CallbackDelay lasts from the reply's arrival on this host until OnReply starts, or without
	// OnReply until the library has stored the reply.
	CallbackDelay time.Duration
	AttemptCount  int // The replicas that were asked, or 0 if that is unknown.
	RetryCount    int // The requests that were repeated.
}

// Update is a change of a running gather.
type Update struct {
	Status     Status
	AtRisk     bool // The deadline is near, and replies are still absent.
	ReplyCount int  // The replies that have arrived, not counting errors.
	Deadline   time.Time
}

// Result is the outcome of a gather.
type Result struct {
	Status     Status // Complete or missed, unless the gather was refused or the client closed.
	MissReason MissReason
	// Replies has the shards' results in the order of arrival, unless GatherOptions.OnReply got them.
	Replies    []Reply
	ReplyCount int // Not counting errors.
	// AbsentShards has the indexes of the shards that failed or have no result, in ascending order.
	AbsentShards []int
	// Version is that of all replies. A later phase of the query passes it in GatherOptions.Version.
	Version string
}

func convertUpdate(update *C.coflow_gather_update) Update {
	return Update{
		Status:     Status(update.status),
		AtRisk:     update.at_risk != 0,
		ReplyCount: int(update.reply_count),
		Deadline:   convertTime(update.deadline_ns),
	}
}

func convertTiming(source *C.coflow_go_result) Timing {
	timing := &source.timing
	callbackDelay := timing.callback_delay_ns
	if source.store_time_ns != 0 && callbackDelay >= 0 {
		callbackDelay += C.coflow_go_get_time_ns() - source.store_time_ns
	}
	return Timing{
		RequestDelay:  time.Duration(timing.request_delay_ns),
		NetworkTime:   time.Duration(timing.network_ns),
		HostDelay:     time.Duration(timing.host_delay_ns),
		QueueTime:     time.Duration(timing.queue_ns),
		HandlerTime:   time.Duration(timing.handler_ns),
		CallbackDelay: time.Duration(callbackDelay),
		AttemptCount:  int(timing.attempt_count),
		RetryCount:    int(timing.retry_count),
	}
}

func convertReply(source *C.coflow_go_result) Reply {
	result := &source.result
	reply := Reply{ShardIndex: int(result.shard_index), Host: HostID(result.host), Timing: convertTiming(source)}
	if result.error != C.COFLOW_OK {
		reply.Err = &Error{Code(result.error), C.GoString(result.error_message)}
	} else {
		reply.Payload = C.GoBytes(result.payload.data, C.int(result.payload.size))
	}
	return reply
}
