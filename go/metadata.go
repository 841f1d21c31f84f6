package coflow

// Metadata accompanies a request, such as a W3C traceparent. The pairs keep their order, and a key
// may repeat.
type Metadata []MetadataPair

// MetadataPair has a key that is not empty. Otherwise both strings are arbitrary bytes.
type MetadataPair struct {
	Key   string
	Value string
}

// Lookup returns the first value of key.
func (m Metadata) Lookup(key string) (value string, ok bool) {
	for _, pair := range m {
		if pair.Key == key {
			return pair.Value, true
		}
	}
	return "", false
}
