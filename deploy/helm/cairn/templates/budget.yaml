{{- define "cairn.budget" -}}
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  {{- include "cairn.metadata" . | nindent 2 }}
spec:
  maxUnavailable: 1
  # Not AlwaysAllow: during an outage of the bucket no pod is ready, yet they serve and could not start again.
  unhealthyPodEvictionPolicy: IfHealthyBudget
  selector:
    matchLabels:
      {{- include "cairn.selector" . | nindent 6 }}
{{- end }}
{{- include "cairn.eachSet" (list "cairn.budget" .) }}
