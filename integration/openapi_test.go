package integration

import (
	"bytes"
	"encoding/json"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"

	"example.com/cohortnet/internal/format/identity"
	"example.com/cohortnet/internal/frontend/api"
	"example.com/cohortnet/internal/frontend/httpapi"
	"example.com/cohortnet/internal/node/read/proof"
	"example.com/cohortnet/internal/testing/testnet"
)

// TestResponsesMatchTheOpenAPIFile calls every JSON operation with all of its documented parameters.
func TestResponsesMatchTheOpenAPIFile(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{})
	providerID := network.AddProviders("workers", 3)[0].FormatID()
	baseURL := serveAPI(t, network.Peers[0])
	specification := must(openapi3.NewLoader().LoadFromURI(must(url.Parse(baseURL + "/v1/openapi.yaml"))))
	requireNoError(t, specification.Validate(t.Context()))

	client := must(httpapi.NewClient(baseURL, ""))
	snapshot := must(client.DownloadSnapshot(t.Context(), "workers", proof.Rules{Count: 2}))
	values := map[string]string{
		"count": "2", "limit": "2", "allow_partial": "true", "proof": "true", "trace": "true", "min_capacity": "0",
		"reserve_count": "1", "weight_cap": "4", "max_per_operator": "1", "any_tag": "even", "reachable": "true",
		"tag": "even", "exclude_tag": "odd", "exclude_id": providerID, "issuer": providerID, "seed": "beacon", "digest": snapshot.Digest,
	}
	statement := identity.Statement{Challenge: make([]byte, 16), Binding: "tls:00"}
	bodies := map[string][]byte{
		"updateRegistration": []byte(`{"capacity": 1}`),
		"createDraw":         must(json.Marshal(snapshot)),
		"verifyDocument":     must(json.Marshal(must(proof.Draw(network.Genesis, snapshot, values["seed"])))),
		"proveIdentity":      must(json.Marshal(statement)),
		"verifyIdentity":     must(json.Marshal(api.IdentityClaim{Statement: statement, IdentityProof: *must(api.NewLocal(network.Peers[1]).ProveIdentity(statement))})),
	}
	sample := specification.Paths.Find("/v1/topics/{topic}/sample").Get
	validateResponse(t, http.MethodGet, baseURL+"/v1/topics/workers/sample?proof=true&tag=even&count=1&reserve_count=1", nil, http.StatusOK, sample.Responses.Status(http.StatusOK))
	if sample.Parameters.GetByInAndName(openapi3.ParameterInQuery, "resume") == nil {
		t.Error("the parameter resume of a sample is not in the OpenAPI file")
	}
	specification.Paths.Delete("/v1/relay/{destination}") // carries binary frames; see test/relay
	for pattern, item := range specification.Paths.Map() {
		target := baseURL + strings.NewReplacer("{topic}", "workers", "{provider_id}", providerID).Replace(pattern)
		for method, operation := range item.Operations() {
			t.Run(operation.OperationID, func(t *testing.T) {
				if strings.HasSuffix(operation.OperationID, "Registration") {
					must(client.Advertise(t.Context(), "workers", api.Advertisement{Tags: []string{"even"}}))
				}
				body, success := bodies[operation.OperationID], operation.Responses.Status(http.StatusOK)
				requiredQuery, fullQuery := buildQueries(operation, values)
				validateResponse(t, method, target+"?"+requiredQuery, body, http.StatusOK, success)
				validateResponse(t, method, target+"?"+fullQuery, body, http.StatusOK, success)
				if strings.Contains(pattern, "{topic}") {
					validateResponse(t, method, strings.Replace(target, "workers", "%00", 1), body, http.StatusBadRequest, operation.Responses.Default())
				}
			})
		}
	}
}

func buildQueries(operation *openapi3.Operation, values map[string]string) (requiredQuery, fullQuery string) {
	required, full := url.Values{}, url.Values{}
	for _, reference := range operation.Parameters {
		// Only a failed sample has a token for resume.
		if parameter := reference.Value; parameter.In == openapi3.ParameterInQuery && parameter.Name != "resume" {
			full.Set(parameter.Name, values[parameter.Name])
			if parameter.Required {
				required.Set(parameter.Name, values[parameter.Name])
			}
		}
	}
	return required.Encode(), full.Encode()
}

// validateResponse checks the first JSON value of the response.
func validateResponse(t *testing.T, method, target string, requestBody []byte, expectedCode int, documented *openapi3.ResponseRef) {
	t.Helper()
	response, err := http.DefaultClient.Do(must(http.NewRequestWithContext(testnet.NewContext(t), method, target, bytes.NewReader(requestBody))))
	requireNoError(t, err)
	defer func() { _ = response.Body.Close() }()
	var body any
	requireNoError(t, json.NewDecoder(response.Body).Decode(&body))
	mediaType := documented.Value.Content.Get(response.Header.Get("Content-Type"))
	if response.StatusCode != expectedCode || mediaType == nil {
		t.Fatalf("%s %s: code=%d, header=%v, body=%v", method, target, response.StatusCode, response.Header, body)
	}
	requireNoError(t, mediaType.Schema.Value.VisitJSON(body, openapi3.EnableFormatValidation()))
	requireDocumentedFields(t, mediaType.Schema.Value, body, method+" "+target+": body")
}

// requireDocumentedFields checks that schema names every field of value. Validation accepts additional ones.
func requireDocumentedFields(t *testing.T, schema *openapi3.Schema, value any, path string) {
	t.Helper()
	switch value := value.(type) {
	case []any:
		for _, item := range value {
			requireDocumentedFields(t, schema.Items.Value, item, path+"[]")
		}
	case map[string]any:
		properties := collectProperties(schema)
		for name, field := range value {
			if property := properties[name]; property != nil {
				requireDocumentedFields(t, property.Value, field, path+"."+name)
			} else if additional := schema.AdditionalProperties; additional.Has == nil && additional.Schema == nil {
				t.Errorf("%s.%s is not in the OpenAPI file", path, name)
			}
		}
	}
}

func collectProperties(schema *openapi3.Schema) openapi3.Schemas {
	properties := openapi3.Schemas{}
	for _, part := range slices.Concat(schema.AllOf, schema.OneOf) {
		maps.Copy(properties, collectProperties(part.Value))
	}
	maps.Copy(properties, schema.Properties)
	return properties
}
