apiVersion: v1
kind: ServiceAccount
metadata:
  {{- include "cairn.metadata" . | nindent 2 }}
  annotations: {{ toJson .Values.serviceAccount.annotations }}
# A node never calls Kubernetes. The clouds mount tokens of their own.
automountServiceAccountToken: false
