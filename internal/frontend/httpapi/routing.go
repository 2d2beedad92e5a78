package httpapi

import (
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"

	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multiaddr"

	"example.com/cohortnet/internal/frontend/api"
	"example.com/cohortnet/internal/frontend/cidtopic"
)

const (
	// maxRoutingRecordCount is the response size that the specification recommends.
	maxRoutingRecordCount = 100
	// filteredSampleCount is the sample size when a filter is likely to remove providers.
	filteredSampleCount = 500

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
func newRoutingHandler(service api.Service) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /routing/v1/providers/{cid}", func(writer http.ResponseWriter, request *http.Request) {
		if records, err := findPeerRecords(service, request); err != nil {
			writeError(writer, err)
		} else {
			writePeerRecords(writer, request, records)
		}
	})
	mux.HandleFunc("/", func(writer http.ResponseWriter, _ *http.Request) {
		writeJSON(writer, http.StatusNotImplemented, api.NewError(api.StatusInvalid, "only GET /routing/v1/providers/{cid} is implemented"))
	})
	return mux
}

func findPeerRecords(service api.Service, request *http.Request) ([]peerRecord, error) {
	key, err := cid.Decode(request.PathValue("cid"))
	if err != nil {
		return nil, api.NewError(api.StatusInvalid, "cid=%.128q: %v", request.PathValue("cid"), err)
	}
	filter := parseRoutingFilter(request)
	query := api.SampleQuery{Count: maxRoutingRecordCount}
	if len(filter.addresses) > 0 || !filter.acceptsProtocols(nil) {
		query.Count = filteredSampleCount
	}
	result, err := service.Sample(request.Context(), cidtopic.GetName(key), query)
	if err != nil {
		return nil, err
	}
	records := []peerRecord{}
	for _, index := range rand.Perm(len(result.Providers)) { // clients often read only the first records
		if record, ok := filter.apply(result.Providers[index]); ok && len(records) < maxRoutingRecordCount {
			records = append(records, record)
		}
	}
	return records, nil
}

func writePeerRecords(writer http.ResponseWriter, request *http.Request, records []peerRecord) {
	writer.Header().Set("Vary", "Accept")
	if !strings.Contains(request.Header.Get("Accept"), mediaTypeNDJSON) {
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
type routingFilter struct{ addresses, protocols []string }

func parseRoutingFilter(request *http.Request) routingFilter {
	return routingFilter{addresses: parseList(request, "filter-addrs"), protocols: parseList(request, "filter-protocols")}
}

// apply returns the record of provider with the accepted addresses, and whether it passes the filter.
func (f routingFilter) apply(provider api.Provider) (peerRecord, bool) {
	record := peerRecord{Schema: "peer", ID: provider.ProviderID, Addrs: []multiaddr.Multiaddr{}}
	for _, text := range provider.Addresses {
		// A provider can sign any text, and one malformed address fails a client's whole response.
		if address, err := multiaddr.NewMultiaddr(text); err == nil && f.acceptsAddress(address) {
			record.Addrs = append(record.Addrs, address)
		}
	}
	for _, tag := range provider.Tags {
		if strings.HasPrefix(tag, protocolTagPrefix) {
			record.Protocols = append(record.Protocols, strings.ToLower(tag))
		}
	}
	hasAcceptedAddress := len(f.addresses) == 0 || len(record.Addrs) > 0 ||
		len(provider.Addresses) == 0 && slices.Contains(f.addresses, unknownKeyword)
	return record, hasAcceptedAddress && f.acceptsProtocols(record.Protocols)
}

// acceptsAddress reports whether address has none of the protocols that are negated with "!",
// and one of the others if there are any.
func (f routingFilter) acceptsAddress(address multiaddr.Multiaddr) bool {
	isAccepted := !slices.ContainsFunc(f.addresses, func(item string) bool { return !strings.HasPrefix(item, "!") })
	for _, protocol := range address.Protocols() {
		if slices.Contains(f.addresses, "!"+protocol.Name) {
			return false
		}
		isAccepted = isAccepted || slices.Contains(f.addresses, protocol.Name)
	}
	return isAccepted
}

func (f routingFilter) acceptsProtocols(protocols []string) bool {
	if len(protocols) == 0 {
		protocols = []string{unknownKeyword}
	}
	return len(f.protocols) == 0 || slices.ContainsFunc(protocols, func(name string) bool { return slices.Contains(f.protocols, name) })
}

// allowAnyOrigin adds the CORS headers that let a page of any origin read provider records.
func allowAnyOrigin(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Access-Control-Allow-Origin", "*")
		writer.Header().Set("Access-Control-Allow-Methods", "GET, OPTIONS")
		writer.Header().Set("Access-Control-Allow-Headers", "Authorization")
		if request.Method == http.MethodOptions {
			writer.WriteHeader(http.StatusNoContent)
			return
		}
		next.ServeHTTP(writer, request)
	})
}
