package s3

import "testing"

func TestAFingerprintDependsOnTheBucketAndThePrefixAlone(t *testing.T) {
	for text, same := range map[string]bool{"s3://b/p/?endpoint=http://host:9000&region=r": true, "s3://b/q": false, "s3://c/p": false} {
		if (Fingerprint(text) == Fingerprint("s3://b/p")) != same {
			t.Errorf("that of %s is the same: %v", text, !same)
		}
	}
}
