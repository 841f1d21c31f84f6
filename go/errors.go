package coflow

// #include "native.h"
import "C"

import (
	"context"
	"errors"
	"fmt"
	"syscall"
)

// Code is the kind of an error. errors.Is(err, ErrNotFound) tests for one, and errors.As extracts
// it. If a handler's error wraps a Code, the caller's error has the same one.
type Code int32

// The codes of the C API. A later libcoflow can add others.
const (
	ErrInvalidArgument   Code = C.COFLOW_ERROR_INVALID_ARGUMENT
	ErrPermissionDenied  Code = C.COFLOW_ERROR_PERMISSION_DENIED
	ErrNotFound          Code = C.COFLOW_ERROR_NOT_FOUND
	ErrConflict          Code = C.COFLOW_ERROR_CONFLICT
	ErrResourceExhausted Code = C.COFLOW_ERROR_RESOURCE_EXHAUSTED
	ErrMissed            Code = C.COFLOW_ERROR_MISSED
	ErrOutcomeUnknown    Code = C.COFLOW_ERROR_OUTCOME_UNKNOWN
	ErrDataLoss          Code = C.COFLOW_ERROR_DATA_LOSS
	ErrUnavailable       Code = C.COFLOW_ERROR_UNAVAILABLE
	ErrInternal          Code = C.COFLOW_ERROR_INTERNAL
)

var codeNames = map[Code]string{
	ErrInvalidArgument:   "invalid argument",
	ErrPermissionDenied:  "permission denied",
	ErrNotFound:          "not found",
	ErrConflict:          "conflict",
	ErrResourceExhausted: "resource exhausted",
	ErrMissed:            "missed",
	ErrOutcomeUnknown:    "outcome unknown",
	ErrDataLoss:          "data loss",
	ErrUnavailable:       "unavailable",
	ErrInternal:          "internal error",
}

func (c Code) Error() string { return formatEnumerator(codeNames, c) }

func formatEnumerator[T ~int32](names map[T]string, value T) string {
	if name, ok := names[value]; ok {
		return name
	}
	return fmt.Sprintf("%T(%d)", value, int32(value))
}

// Error is an error of the library, of the node, or of a shard's handler.
type Error struct {
	Code    Code
	Message string
}

func (e *Error) Error() string { return "coflow: " + e.Code.Error() + ": " + e.Message }

// Unwrap returns e.Code.
func (e *Error) Unwrap() error { return e.Code }

func newError(code Code, format string, values ...any) error {
	return &Error{code, fmt.Sprintf(format, values...)}
}

// MissError reports a gather that ended without the replies that it required. It matches ErrMissed,
// and also its Cause.
type MissError struct {
	Reason     MissReason
	ReplyCount int
	ShardCount int
	// Cause is context.DeadlineExceeded, context.Canceled, ErrResourceExhausted for MissRefused,
	// ErrUnavailable for MissNodeLost, or the first error of a shard for MissShardFailed.
	Cause error
}

func (e *MissError) Error() string {
	return fmt.Sprintf("coflow: the gather missed (%v) with %d of %d replies: %v",
		e.Reason, e.ReplyCount, e.ShardCount, e.Cause)
}

// Is reports whether target is ErrMissed.
func (e *MissError) Is(target error) bool { return target == ErrMissed }

// Unwrap returns e.Cause.
func (e *MissError) Unwrap() error { return e.Cause }

var missCauses = map[MissReason]error{
	MissDeadline:  context.DeadlineExceeded,
	MissCancelled: context.Canceled,
	MissRefused:   ErrResourceExhausted,
	MissNodeLost:  ErrUnavailable,
}

// convertResult takes both results of a cgo call. The errno of a failed call identifies its message,
// which stays available although the goroutine may have moved to another thread.
func convertResult(code C.coflow_error, errno error) error {
	if code == C.COFLOW_OK {
		return nil
	}
	id, _ := errno.(syscall.Errno)
	var message [C.COFLOW_GO_MAX_MESSAGE_BYTES]C.char
	if C.coflow_copy_error_message(C.int(id), &message[0], C.size_t(len(message))) != C.COFLOW_OK {
		return &Error{Code(code), "libcoflow no longer has the message"}
	}
	return &Error{Code(code), C.GoString(&message[0])}
}

// convertHandlerError returns the code and the message that the handler's caller gets.
func convertHandlerError(err error) Error {
	if own, ok := err.(*Error); ok {
		return *own
	}
	code := ErrInternal
	if !errors.As(err, &code) &&
		(errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded)) {
		code = ErrMissed
	}
	return Error{code, err.Error()}
}
