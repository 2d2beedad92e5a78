package httpapi

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multiaddr"
	"github.com/munnerz/goautoneg"

	"example.com/cohortnet/internal/frontend/api"
	"example.com/cohortnet/internal/frontend/cidtopic"
	"example.com/cohortnet/internal/frontend/publicaddress"
	"example.com/cohortnet/internal/node/read/seeker"
)

const (
	// maxJSONRecordCount is the size that the specification recommends for a response that is not streamed.
	maxJSONRecordCount = 100
	// largeSampleCount is the sample size for a stream, or when a filter is likely to remove providers.
	largeSampleCount = 500
	// maxCIDLength fits an identity multihash of 2 KiB in base32. Decoding base36 and base58 takes quadratic time.
	maxCIDLength = 4096

	// protocolTagPrefix marks the tags that are reported as transfer protocols. Other tags are not,
	// because boxo's client drops records that list only protocols unknown to it.
	protocolTagPrefix = "transport-"
	// unknownKeyword makes a filter accept records without addresses, or without protocols.
	unknownKeyword = "unknown"
)

// peerRecord is the "peer" schema of Delegated Routing V1.
type peerRecord struct {
	Schema    string
	ID        string
	Addrs     []multiaddr.Multiaddr
	Protocols []string `json:",omitempty"`
}

// newRoutingHandler implements the provider lookup of Delegated Routing V1
// (https://specs.ipfs.tech/routing/http-routing-v1/). That API cannot mark a result as partial, so
// each response is a complete uniform sample or an error.
func newRoutingHandler(service api.Service, allowsPrivateAddresses bool) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /routing/v1/providers/{cid}", func(writer http.ResponseWriter, request *http.Request) {
		key, err := decodeCID(request.PathValue("cid"))
		if err != nil {
			writeJSON(writer, http.StatusUnprocessableEntity, api.NewError(api.StatusInvalid, "cid=%.128q: %v", request.PathValue("cid"), err))
			return
		}
		filter, isStreamed := parseRoutingFilter(request), prefersStream(request)
		filter.requiresPublicAddress = !allowsPrivateAddresses
		if records, err := findPeerRecords(request.Context(), service, key, filter, isStreamed); err != nil {
			writeError(writer, err)
		} else {
			writePeerRecords(writer, records, isStreamed)
		}
	})
	for _, path := range []string{"providers", "providers/{cid}", "peers", "peers/{id}", "ipns/{name}", "dht/closest/peers/{key}"} {
		mux.Handle("/routing/v1/"+path, newRoutingRefusal(http.StatusNotImplemented))
	}
	mux.Handle("PUT /routing/v1/providers/{$}", newRoutingRefusal(http.StatusNotImplemented))
	mux.Handle("/", newRoutingRefusal(http.StatusBadRequest))
	return mux
}

func decodeCID(text string) (cid.Cid, error) {
	if len(text) > maxCIDLength {
		return cid.Undef, fmt.Errorf("length=%d, expected at most %d", len(text), maxCIDLength)
	}
	return cid.Decode(text)
}

func newRoutingRefusal(statusCode int) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		writeJSON(writer, statusCode, api.NewError(api.StatusInvalid, "only GET /routing/v1/providers/{cid} is implemented"))
	}
}

// prefersStream reports whether request accepts NDJSON by name, and no less than JSON.
func prefersStream(request *http.Request) bool {
	qualities := map[string]float64{}
	for _, accepted := range goautoneg.ParseAccept(strings.ToLower(strings.Join(request.Header.Values("Accept"), ","))) {
		qualities[accepted.Type+"/"+accepted.SubType] = accepted.Q
	}
	return qualities[mediaTypeNDJSON] > 0 && qualities[mediaTypeNDJSON] >= qualities[mediaTypeJSON]
}

func findPeerRecords(ctx context.Context, service api.Service, key cid.Cid, filter routingFilter, isStreamed bool) ([]peerRecord, error) {
	query, maxRecordCount := api.SampleQuery{Count: maxJSONRecordCount}, maxJSONRecordCount
	if isStreamed {
		maxRecordCount = largeSampleCount
	}
	if isStreamed || len(filter.addresses) > 0 || !filter.acceptsProtocols(nil) {
		query.Count = largeSampleCount
	}
	// A sample without a match proves that there is none only if it is the whole topic.
	for _, query.Count = range []int{query.Count, seeker.MaxSampleCount} {
		result, err := service.Sample(ctx, cidtopic.GetName(key), query)
		if err != nil {
			return nil, err
		}
		records := []peerRecord{}
		for _, index := range rand.Perm(len(result.Providers)) { // clients often read only the first records
			if record, ok := filter.apply(result.Providers[index]); ok && len(records) < maxRecordCount {
				records = append(records, record)
			}
		}
		if len(records) > 0 || len(result.Providers) < query.Count {
			return records, nil
		}
	}
	return nil, api.NewError(api.StatusRefused, "none of %d random providers matches the filters, and the topic may have more", query.Count)
}

func writePeerRecords(writer http.ResponseWriter, records []peerRecord, isStreamed bool) {
	writer.Header().Set("Vary", "Accept")
	writer.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat)) // Each response is a new sample.
	if !isStreamed {
		writeJSON(writer, http.StatusOK, map[string]any{"Providers": records})
		return
	}
	writer.Header().Set("Content-Type", mediaTypeNDJSON)
	for _, record := range records {
		if writeLine(writer, record) != nil {
			return
		}
	}
}

func parseList(request *http.Request, name string) []string {
	return strings.FieldsFunc(strings.ToLower(request.URL.Query().Get(name)), func(character rune) bool { return character == ',' })
}

// routingFilter holds the lower-case items of filter-addrs and filter-protocols.
type routingFilter struct {
	addresses, protocols []string
	// requiresPublicAddress keeps providers from directing a client into its local network.
	requiresPublicAddress bool
}

func parseRoutingFilter(request *http.Request) routingFilter {
	return routingFilter{addresses: parseList(request, "filter-addrs"), protocols: parseList(request, "filter-protocols")}
}

// apply returns the record of provider with the accepted addresses, and whether it passes the filter.
func (f routingFilter) apply(provider api.Provider) (peerRecord, bool) {
	record := peerRecord{Schema: "peer", ID: provider.ProviderID, Addrs: []multiaddr.Multiaddr{}}
	for _, text := range provider.Addresses {
		// A provider can sign any text, and one malformed address fails a client's whole response.
		if address, err := multiaddr.NewMultiaddr(text); err == nil && (!f.requiresPublicAddress || publicaddress.IsPublic(address)) {
			record.Addrs = append(record.Addrs, address)
		}
	}
	isUnknown := len(record.Addrs) == 0
	record.Addrs = slices.DeleteFunc(record.Addrs, func(address multiaddr.Multiaddr) bool { return !f.acceptsAddress(address) })
	for _, tag := range provider.Tags {
		if strings.HasPrefix(tag, protocolTagPrefix) {
			record.Protocols = append(record.Protocols, strings.ToLower(tag))
		}
	}
	hasAcceptedAddress := len(f.addresses) == 0 || len(record.Addrs) > 0 || isUnknown && slices.Contains(f.addresses, unknownKeyword)
	return record, hasAcceptedAddress && f.acceptsProtocols(record.Protocols)
}

// acceptsAddress reports whether address has none of the protocols that are negated with "!",
// and one of the others if there are any. A /dnsaddr address can resolve to any protocols, so it passes the second
// condition. The client resolves it: otherwise providers could make the node send thousands of DNS queries per request.
func (f routingFilter) acceptsAddress(address multiaddr.Multiaddr) bool {
	isAccepted := !slices.ContainsFunc(f.addresses, func(item string) bool { return !strings.HasPrefix(item, "!") })
	for _, protocol := range address.Protocols() {
		if slices.Contains(f.addresses, "!"+protocol.Name) {
			return false
		}
		isAccepted = isAccepted || protocol.Code == multiaddr.P_DNSADDR || slices.Contains(f.addresses, protocol.Name)
	}
	return isAccepted
}

func (f routingFilter) acceptsProtocols(protocols []string) bool {
	if len(protocols) == 0 {
		protocols = []string{unknownKeyword}
	}
	return len(f.protocols) == 0 || slices.ContainsFunc(protocols, func(name string) bool { return slices.Contains(f.protocols, name) })
}
