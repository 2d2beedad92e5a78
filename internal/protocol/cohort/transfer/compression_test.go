package transfer_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"testing"

	"github.com/golang/snappy"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort/transfer"
	"example.com/cohortnet/internal/testing/fixture"
)

func TestCompressedPageIsShorterAndExpandsUnchanged(t *testing.T) {
	const issuedAt = 1_800_000_000_000
	var entries []snapshot.Entry
	for index := range 200 {
		content := record.Content{IssuedAt: issuedAt + int64(index)*701, Addresses: []string{"/ip4/192.0.2.100/udp/4001/quic-v1"}}
		content.Network, content.Topic = codec.ComputeDigest("network"), codec.ComputeDigest("topic")
		content.ChangedAt, content.ExpiresAt = content.IssuedAt-int64(index)*9_973, content.IssuedAt+lease
		signed, err := record.Sign(fixture.DeriveKey("provider", index), content)
		if err != nil {
			t.Fatal(err)
		}
		entries = append(entries, snapshot.Entry{Record: signed, Grant: snapshot.Grant{ExpiresAt: content.ExpiresAt + int64(index)*7_919}})
	}
	image := transfer.NewImage(snapshot.State{}.Merge(newScope(epoch.Layout{CohortCount: 1}), entries, issuedAt), transfer.Metadata{})
	response := image.Serve(&message.PageRequest{Inventory: image.Digest(), Pages: []message.PageQuery{{Index: 0}}})
	expected := codec.Encode(response)
	transfer.CompressPages(response)
	length := len(codec.Encode(response))
	t.Logf("length=%d of %d", length, len(expected))
	if err := transfer.ExpandPages(response); err != nil || !bytes.Equal(codec.Encode(response), expected) || 3*length > 2*len(expected) {
		t.Errorf("a response of %d bytes has %d compressed, or expands to another: err=%v", len(expected), length, err)
	}
}

func TestMalformedCompressedPagesAreRejected(t *testing.T) {
	valid := snappy.Encode(nil, codec.Encode([]message.PageDelta{{Index: 1}}))
	for name, compressed := range map[string][]byte{
		"no length":       {0x80},
		"claimed 4 GB":    binary.AppendUvarint(nil, 1<<32-1),
		"above the limit": snappy.Encode(nil, codec.Encode([]message.PageDelta{{Retained: make([]byte, 64<<10)}})),
		"truncated":       valid[:len(valid)-1],
		"no pages":        snappy.Encode(nil, codec.Encode("text")),
	} {
		response := &message.FetchResponse{CompressedPages: compressed, Pages: []message.PageDelta{{}}}
		if err := transfer.ExpandPages(response); !errors.Is(err, codec.ErrMalformed) || len(response.Pages) > 0 {
			t.Errorf("%s: pageCount=%d, err=%v", name, len(response.Pages), err)
		}
	}
}
