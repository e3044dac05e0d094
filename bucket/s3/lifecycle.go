package s3

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/cairn-kv/cairn/bucket/internal/remote"
)

// Expiry is for [remote.Lifecycle].
func (s *store) Expiry(ctx context.Context) (expiry remote.Expiry, _ error) {
	out, err := s.client.GetBucketLifecycleConfiguration(ctx, &s3.GetBucketLifecycleConfigurationInput{Bucket: &s.Bucket})
	if r, ok := errors.AsType[*remote.Refusal](s.translate(err)); ok && r.Code == "NoSuchLifecycleConfiguration" {
		return expiry, nil
	} else if err != nil {
		return expiry, err
	}
	for i, rule := range out.Rules {
		some, all := selects(rule, s.Prefix)
		expiration := cmp.Or(rule.Expiration, new(types.LifecycleExpiration))
		if some && (aws.ToInt32(expiration.Days) > 0 || expiration.Date != nil || slices.ContainsFunc(rule.Transitions, archives)) {
			expiry.Current = append(expiry.Current, cmp.Or(aws.ToString(rule.ID), fmt.Sprint("number ", i+1)))
		}
		expiry.OldVersions = expiry.OldVersions || all && rule.NoncurrentVersionExpiration != nil
		expiry.DeleteMarkers = expiry.DeleteMarkers || all && aws.ToBool(expiration.ExpiredObjectDeleteMarker)
	}
	return expiry, nil
}

// archives reports whether t moves objects to where a get cannot read them.
func archives(t types.Transition) bool {
	return t.StorageClass == types.TransitionStorageClassGlacier || t.StorageClass == types.TransitionStorageClassDeepArchive
}

// selects reports whether a rule is in force for some of the objects under prefix, and for all. None of them has a tag.
func selects(rule types.LifecycleRule, prefix string) (some, all bool) {
	//lint:ignore SA1019 older rules have only that field
	f := cmp.Or(rule.Filter, &types.LifecycleRuleFilter{Prefix: rule.Prefix})
	and := cmp.Or(f.And, new(types.LifecycleRuleAndOperator))
	if rule.Status != types.ExpirationStatusEnabled || f.Tag != nil || len(and.Tags) > 0 {
		return false, false
	}
	its, bySize := aws.ToString(cmp.Or(f.Prefix, and.Prefix)), cmp.Or(f.ObjectSizeGreaterThan, f.ObjectSizeLessThan, and.ObjectSizeGreaterThan, and.ObjectSizeLessThan) != nil
	return strings.HasPrefix(prefix, its) || strings.HasPrefix(its, prefix), strings.HasPrefix(prefix, its) && !bySize
}
