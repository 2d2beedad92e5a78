package integration

import (
	"encoding/json"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"

	"example.com/cohortnet/internal/testing/testnet"
)

// TestResponsesMatchTheOpenAPIFile calls every operation with all of its documented parameters.
func TestResponsesMatchTheOpenAPIFile(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{})
	providerID := network.AddProviders("workers", 3)[0].FormatID()
	baseURL := serveAPI(t, network.Peers[0])
	specification := must(openapi3.NewLoader().LoadFromURI(must(url.Parse(baseURL + "/v1/openapi.yaml"))))
	requireNoError(t, specification.Validate(t.Context()))

	values := map[string]string{
		"count": "2", "limit": "2", "allow_partial": "true", "proof": "true", "min_capacity": "0",
		"tag": "even", "exclude_tag": "odd", "exclude_id": providerID, "issuer": providerID,
	}
	for pattern, item := range specification.Paths.Map() {
		target := baseURL + strings.NewReplacer("{topic}", "workers", "{provider_id}", providerID).Replace(pattern)
		for method, operation := range item.Operations() {
			t.Run(operation.OperationID, func(t *testing.T) {
				query := url.Values{}
				for _, parameter := range operation.Parameters {
					if parameter.Value.In == openapi3.ParameterInQuery {
						query.Set(parameter.Value.Name, values[parameter.Value.Name])
					}
				}
				validateResponse(t, method, target, http.StatusOK, operation.Responses.Status(http.StatusOK))
				validateResponse(t, method, target+"?"+query.Encode(), http.StatusOK, operation.Responses.Status(http.StatusOK))
				if strings.Contains(pattern, "{topic}") {
					validateResponse(t, method, strings.Replace(target, "workers", "%00", 1), http.StatusBadRequest, operation.Responses.Default())
				}
			})
		}
	}
}

// validateResponse checks the first JSON value of the response.
func validateResponse(t *testing.T, method, target string, expectedCode int, documented *openapi3.ResponseRef) {
	t.Helper()
	response, err := http.DefaultClient.Do(must(http.NewRequestWithContext(testnet.NewContext(t), method, target, nil)))
	requireNoError(t, err)
	defer func() { _ = response.Body.Close() }()
	var body any
	requireNoError(t, json.NewDecoder(response.Body).Decode(&body))
	mediaType := documented.Value.Content.Get(response.Header.Get("Content-Type"))
	if response.StatusCode != expectedCode || mediaType == nil {
		t.Fatalf("%s %s: code=%d, header=%v, body=%v", method, target, response.StatusCode, response.Header, body)
	}
	requireNoError(t, mediaType.Schema.Value.VisitJSON(body, openapi3.EnableFormatValidation()))
}
