package api

import (
	"errors"
	"fmt"
	"maps"
	"net/url"
	"reflect"
	"slices"
	"strconv"

	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/node/read/proof"
	"example.com/cohortnet/internal/protocol/sampling"
)

// Parameters maps query parameter names to pointers to their fields. The server decodes and the
// client encodes through the same binding, so the two cannot diverge.
type Parameters map[string]any

// optionalToken selects another operation by its absence, so it must not be given empty.
type optionalToken string

// optionalField is not encoded at its zero value, because nodes of earlier releases reject its name.
type optionalField struct {
	field any
	// isLimit rejects an explicit 0, which would remove the limit instead of allowing nothing.
	isLimit bool
}

func (o optionalField) isZero() bool { return reflect.ValueOf(o.field).Elem().IsZero() }

// BindSampleQuery returns the parameters of Service.Sample.
func BindSampleQuery(query *SampleQuery) Parameters {
	return Parameters{
		"count":         &query.Count,
		"allow_partial": &query.AllowPartial,
		"proof":         &query.IncludeProof,
		"trace":         &query.IncludeTrace,
		"resume":        (*optionalToken)(&query.ResumeToken),
	}.addOptions(&query.Options).AddFilter(&query.Filter)
}

// BindListQuery returns the parameters of Service.List.
func BindListQuery(query *ListQuery) Parameters {
	return Parameters{"cursor": &query.Cursor, "limit": &query.Limit, "allow_partial": &query.AllowPartial}.AddFilter(&query.Filter)
}

// BindRules returns the parameters of Service.DownloadSnapshot.
func BindRules(rules *proof.Rules) Parameters {
	return Parameters{"count": &rules.Count}.addOptions(&rules.Options).AddFilter(&rules.Filter)
}

func (p Parameters) addOptions(options *sampling.Options) Parameters {
	p["reserve_count"] = optionalField{field: &options.ReserveCount}
	p["weight_cap"] = optionalField{field: &options.WeightCap, isLimit: true}
	p["max_per_operator"] = optionalField{field: &options.MaxPerOperator, isLimit: true}
	return p
}

// AddFilter adds the parameters of filter to p, and returns p.
func (p Parameters) AddFilter(filter *sampling.Filter) Parameters {
	p["tag"] = &filter.RequiredTags
	p["exclude_tag"] = &filter.ExcludedTags
	p["any_tag"] = &filter.AnyTags
	p["reachable"] = optionalField{field: &filter.Reachable}
	p["min_capacity"] = &filter.MinCapacity
	p["exclude_id"] = &filter.ExcludedProviders
	p["issuer"] = &filter.Issuers
	return p
}

// Decode sets the fields that rawQuery names. An unknown name is an error, because a misspelled
// or misplaced filter would otherwise yield an unfiltered result.
func (p Parameters) Decode(rawQuery string) error {
	query, err := url.ParseQuery(rawQuery)
	if err != nil {
		return NewError(StatusInvalid, "parse query: %v", err)
	}
	for name, values := range query {
		field, isKnown := p[name]
		if !isKnown {
			return NewError(StatusInvalid, "unknown query parameter %.64q, expected one of %v", name, slices.Sorted(maps.Keys(p)))
		}
		if err := decodeField(field, values); err != nil {
			return NewError(StatusInvalid, "query parameter %s=%.64q: %v", name, values[len(values)-1], err)
		}
	}
	return nil
}

func decodeField(field any, values []string) error {
	switch field := field.(type) {
	case optionalField:
		err := decodeField(field.field, values)
		if err == nil && field.isLimit && field.isZero() {
			return errors.New("expected at least 1, or no such parameter")
		}
		return err
	case *[]string:
		*field = values
	case *[]record.PublicKey:
		*field = make([]record.PublicKey, len(values))
		for i, value := range values {
			if err := (*field)[i].UnmarshalText([]byte(value)); err != nil {
				return err
			}
		}
	default:
		if len(values) > 1 {
			return fmt.Errorf("given %d times, expected once", len(values))
		}
		return decodeScalar(field, values[0])
	}
	return nil
}

func decodeScalar(field any, value string) (err error) {
	expected := "a non-negative integer"
	switch field := field.(type) {
	case *string:
		*field = value
	case *optionalToken:
		if *field = optionalToken(value); value == "" {
			return errors.New("expected a token; omit the parameter to start a new lookup")
		}
	case **string:
		*field = &value
	case *bool:
		expected = "true or false"
		*field, err = strconv.ParseBool(value)
	case *int:
		*field, err = strconv.Atoi(value)
	case *uint64:
		*field, err = strconv.ParseUint(value, 10, 64)
	}
	if err != nil {
		return errors.New("expected " + expected)
	}
	return nil
}

// Encode returns the query string of all fields.
func (p Parameters) Encode() string {
	query := url.Values{}
	for name, field := range p {
		if optional, ok := field.(optionalField); ok && !optional.isZero() {
			field = optional.field
		}
		switch field := field.(type) {
		case *string:
			query.Set(name, *field)
		case *optionalToken:
			if *field != "" {
				query.Set(name, string(*field))
			}
		case *bool:
			query.Set(name, strconv.FormatBool(*field))
		case *int:
			query.Set(name, strconv.Itoa(*field))
		case *uint64:
			query.Set(name, strconv.FormatUint(*field, 10))
		case *[]string:
			query[name] = *field
		case *[]record.PublicKey:
			for _, key := range *field {
				query.Add(name, key.String())
			}
		}
	}
	return query.Encode()
}
