// Package coflow calls and serves gathers. A gather sends one request to many shards, and collects
// their replies before a deadline.
//
// The package binds libcoflow with cgo. Every value that it returns is ordinary Go memory, and
// every method of Client is safe for concurrent use, also during and after Close. docs/go.md in the
// source tree is the manual.
package coflow

// #cgo CFLAGS: -std=gnu11 -Wall
// #cgo LDFLAGS: -lcoflow
import "C"
