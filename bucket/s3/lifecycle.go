package s3

import (
	"cmp"
	"context"
	"errors"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/cairn-kv/cairn/bucket/internal/remote"
)

// Expiry is for [remote.Versions].
func (s *store) Expiry(ctx context.Context) (expiry remote.Expiry, _ error) {
	out, err := s.client.GetBucketLifecycleConfiguration(ctx, &s3.GetBucketLifecycleConfigurationInput{Bucket: &s.Bucket})
	if r, ok := errors.AsType[*remote.Refusal](s.translate(err)); ok && r.Code == "NoSuchLifecycleConfiguration" {
		return expiry, nil
	} else if err != nil {
		return expiry, err
	}
	for _, rule := range out.Rules {
		if covers(rule, s.Prefix) {
			expiry.OldVersions = expiry.OldVersions || rule.NoncurrentVersionExpiration != nil
			expiry.DeleteMarkers = expiry.DeleteMarkers || rule.Expiration != nil && aws.ToBool(rule.Expiration.ExpiredObjectDeleteMarker)
		}
	}
	return expiry, nil
}

// covers reports whether a rule is in force for every object under prefix.
func covers(rule types.LifecycleRule, prefix string) bool {
	//lint:ignore SA1019 older rules have only that field
	filter := *cmp.Or(rule.Filter, &types.LifecycleRuleFilter{Prefix: rule.Prefix})
	narrowed := filter.And != nil || filter.Tag != nil || filter.ObjectSizeGreaterThan != nil || filter.ObjectSizeLessThan != nil
	return rule.Status == types.ExpirationStatusEnabled && !narrowed && strings.HasPrefix(prefix, aws.ToString(filter.Prefix))
}
