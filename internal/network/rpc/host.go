package rpc

import (
	"time"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/transport"
)

// Methods between members, besides those of the lanes.
var (
	// Manifest carries shard reports and manifest messages, one-way.
	Manifest = Method[message.HostRequest, message.HostResponse]{
		Kind: 30, Name: "manifest", MaxRequestLength: 2 << 20, Class: transport.ClassRound, Cost: time.Millisecond, IsShort: true,
	}
	// Witness collects extensions and fences.
	Witness = Method[message.HostRequest, message.HostResponse]{
		Kind: 31, Name: "witness", MaxRequestLength: 64, MaxResponseLength: 512, Class: transport.ClassRound,
	}
	// Migration seals the cohorts of protocol version 1. No lookup competes with it until they have sealed.
	Migration = Method[message.HostRequest, message.HostResponse]{
		Kind: 32, Name: "migration", MaxRequestLength: 4 << 20, MaxResponseLength: 64 << 10, Class: transport.ClassRecords, Cost: time.Millisecond,
	}
)

// SelectHostMethod returns the method that carries request.
func SelectHostMethod(request *message.HostRequest) Method[message.HostRequest, message.HostResponse] {
	switch {
	case request.Report != nil || request.Manifest != nil:
		return Manifest
	case request.Migration != nil:
		return Migration
	}
	return Witness
}
