package rpc_test

import (
	"bytes"
	"errors"
	"net/netip"
	"reflect"
	"testing"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/rpc"
)

// populateValue sets every exported field below value to a nonzero value.
func populateValue(value reflect.Value) {
	switch kind := value.Kind(); {
	case !value.CanSet(), value.Type() == reflect.TypeFor[snapshot.EntryList](): // An entry decodes only with a well-formed record.
	case value.Type() == reflect.TypeFor[netip.AddrPort]():
		value.Set(reflect.ValueOf(netip.MustParseAddrPort("127.0.0.1:1")))
	case kind == reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
		populateValue(value.Elem())
	case kind == reflect.Slice:
		value.Set(reflect.MakeSlice(value.Type(), 1, 1))
		populateValue(value.Index(0))
	case kind == reflect.Array:
		populateValue(value.Index(0))
	case kind == reflect.Struct:
		for i := range value.NumField() {
			if !selectsOtherEncoding(value.Type(), value.Type().Field(i).Name) {
				populateValue(value.Field(i))
			}
		}
	case kind == reflect.Bool:
		value.SetBool(true)
	default:
		value.Set(reflect.ValueOf('a').Convert(value.Type()))
	}
}

// selectsOtherEncoding reports whether a field replaces other fields in the encoding, or is encoded only beside one that does.
func selectsOtherEncoding(owner reflect.Type, field string) bool {
	switch owner {
	case reflect.TypeFor[epoch.HeaderUpdate](), reflect.TypeFor[message.Announcement]():
		return field == "Proof" || field == "Difference"
	case reflect.TypeFor[snapshot.ManifestEntry]():
		return field == "IsFlagged" || field == "IsGapSettled" || field == "HasDerivedKeys"
	case reflect.TypeFor[message.FetchRanksResponse]():
		return field == "IsCompact" || field == "Leaves"
	case reflect.TypeFor[message.FetchRanksRequest](), reflect.TypeFor[message.FetchTagRequest]():
		return field == "TreeRoot"
	}
	return field == "Version1" || field == "Tree" || field == "RestDigest"
}

func fuzzMethod[Request, Response any](f *testing.F, method rpc.Method[Request, Response]) {
	client := rpc.NewClient(nil, record.NetworkID{1})
	checkRequest := addSeeds(f, func(request *Request) []byte { return method.EncodeRequest(client, request) }, method.DecodeRequest)
	checkResponse := addSeeds(f, method.EncodeResponse, method.DecodeResponse)
	f.Add(rpc.EncodeError(rpc.ErrOverloaded))
	f.Fuzz(func(t *testing.T, frame []byte) {
		if err := checkRequest(t, frame); err != nil && !errors.Is(err, codec.ErrMalformed) {
			t.Errorf("DecodeRequest = %v, expected ErrMalformed", err)
		}
		_ = checkResponse(t, frame) // any status is a valid outcome
	})
}

// addSeeds checks that a fully populated Body survives a round trip, and adds it to the corpus.
// The returned function decodes a frame, and requires an accepted body to have a stable encoding.
func addSeeds[Body any](f *testing.F, encode func(*Body) []byte, decode func([]byte) (*Body, error)) func(*testing.T, []byte) error {
	populated := new(Body)
	populateValue(reflect.ValueOf(populated).Elem())
	if decoded, err := decode(encode(populated)); err != nil || !reflect.DeepEqual(decoded, populated) {
		f.Fatalf("%+v became %+v, error=%v", populated, decoded, err)
	}
	f.Add(encode(populated))
	f.Add(encode(new(Body)))
	return func(t *testing.T, frame []byte) error {
		first, err := decode(frame)
		if err != nil {
			return err
		}
		second := new(Body)
		if err := codec.Decode(codec.Encode(first), second); err != nil || !bytes.Equal(encode(first), encode(second)) {
			t.Errorf("%+v became %+v, error=%v", first, second, err)
		}
		return nil
	}
}

func FuzzSuspectCohort(f *testing.F)   { fuzzMethod(f, rpc.GetSuspectCohort) }
func FuzzSubmit(f *testing.F)          { fuzzMethod(f, rpc.Submit) }
func FuzzCheckIn(f *testing.F)         { fuzzMethod(f, rpc.CheckIn) }
func FuzzSampledCheckIn(f *testing.F)  { fuzzMethod(f, rpc.SampledCheckIn) }
func FuzzNotifyProbe(f *testing.F)     { fuzzMethod(f, rpc.NotifyProbe) }
func FuzzFindWithdrawal(f *testing.F)  { fuzzMethod(f, rpc.FindWithdrawal) }
func FuzzProveKey(f *testing.F)        { fuzzMethod(f, rpc.ProveKey) }
func FuzzProbe(f *testing.F)           { fuzzMethod(f, rpc.Probe) }
func FuzzAnnounce(f *testing.F)        { fuzzMethod(f, rpc.Announce) }
func FuzzPin(f *testing.F)             { fuzzMethod(f, rpc.Pin) }
func FuzzFetchRanks(f *testing.F)      { fuzzMethod(f, rpc.FetchRanks) }
func FuzzListVersions(f *testing.F)    { fuzzMethod(f, rpc.ListVersions) }
func FuzzFetchShardTree(f *testing.F)  { fuzzMethod(f, rpc.FetchShardTree) }
func FuzzFetchTag(f *testing.F)        { fuzzMethod(f, rpc.FetchTag) }
func FuzzFetchKey(f *testing.F)        { fuzzMethod(f, rpc.FetchKey) }
func FuzzFetchShardDelta(f *testing.F) { fuzzMethod(f, rpc.FetchShardDelta) }
func FuzzDescribeReplica(f *testing.F) { fuzzMethod(f, rpc.DescribeReplica) }
func FuzzActivateReplica(f *testing.F) { fuzzMethod(f, rpc.ActivateReplica) }
func FuzzGetListPages(f *testing.F)    { fuzzMethod(f, rpc.GetListPages) }
func FuzzOfferPage(f *testing.F)       { fuzzMethod(f, rpc.OfferPage) }
func FuzzResolve(f *testing.F)         { fuzzMethod(f, rpc.Resolve) }
func FuzzGetTimestamp(f *testing.F)    { fuzzMethod(f, rpc.GetTimestamp) }
func FuzzIntroduce(f *testing.F)       { fuzzMethod(f, rpc.Introduce) }
func FuzzSeatMessage(f *testing.F)     { fuzzMethod(f, rpc.SeatMessage) }
func FuzzSeatTransfer(f *testing.F)    { fuzzMethod(f, rpc.SeatTransfer) }
func FuzzManifest(f *testing.F)        { fuzzMethod(f, rpc.Manifest) }
func FuzzHasHeader(f *testing.F)       { fuzzMethod(f, rpc.HasHeader) }
func FuzzReportHeader(f *testing.F)    { fuzzMethod(f, rpc.ReportHeader) }
func FuzzGetLedgerOffer(f *testing.F)  { fuzzMethod(f, rpc.GetLedgerOffer) }
func FuzzGetLedgerChunk(f *testing.F)  { fuzzMethod(f, rpc.GetLedgerChunk) }
func FuzzObserveAddress(f *testing.F)  { fuzzMethod(f, rpc.ObserveAddress) }

func FuzzGetBoundedTimestamp(f *testing.F) { fuzzMethod(f, rpc.GetBoundedTimestamp) }

func FuzzPollState(f *testing.F)        { fuzzMethod(f, rpc.PollState) }
func FuzzFetchStateBundle(f *testing.F) { fuzzMethod(f, rpc.FetchStateBundle) }
func FuzzProbeStripe(f *testing.F)      { fuzzMethod(f, rpc.ProbeStripe) }
