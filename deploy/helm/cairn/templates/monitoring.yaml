{{- if .Values.monitoring.podMonitor }}
---
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  {{- include "cairn.metadata" . | nindent 2 }}
    {{- range $name, $value := .Values.monitoring.labels }}
    {{ $name }}: {{ quote $value }}
    {{- end }}
spec:
  selector:
    matchLabels:
      app.kubernetes.io/instance: {{ .Release.Name | quote }}
    matchExpressions:
      - {key: app.kubernetes.io/name, operator: In, values: [cairn, cairn-light]}
  podMetricsEndpoints:
    - port: http
      # The alerts take each job whose name begins so for one cluster.
      relabelings:
        - {action: replace, targetLabel: job, replacement: "cairn/{{ .Release.Namespace }}/{{ include "cairn.name" . }}"}
{{- end }}
{{- if .Values.monitoring.alerts }}
---
apiVersion: monitoring.coreos.com/v1
kind: PrometheusRule
metadata:
  {{- include "cairn.metadata" . | nindent 2 }}
    {{- range $name, $value := .Values.monitoring.labels }}
    {{ $name }}: {{ quote $value }}
    {{- end }}
spec:
  {{- .Files.Get "files/alerts.yml" | nindent 2 }}
{{- end }}
{{- if .Values.monitoring.dashboard }}
---
apiVersion: v1
kind: ConfigMap
metadata:
  {{- include "cairn.metadata" . | nindent 2 }}
    grafana_dashboard: "1"
data:
  cairn.json: {{ .Files.Get "files/dashboard.json" | toJson }}
{{- end }}
