// The fields of a form, and their values.

/** @import {SelectOptions} from "./controls.js" */
import { createFieldError } from "./dom.js";
import { createElement } from "./vendor/preact.js";

/**
 * @typedef {object} Field
 * @property {string} name
 * @property {string} title
 * @property {string} [type]
 * @property {string} [defaultValue]
 * @property {string} [placeholder]
 * @property {boolean} [required]
 * @property {SelectOptions} [options] Makes the field a select.
 * @property {(text: string) => unknown} [parse] Converts a text that is not empty. Its error is shown beside the field.
 */

/**
 * @typedef {object} FieldValues
 * @property {Record<string, string>} texts The fields that are not empty.
 * @property {Record<string, unknown>} values The same fields, parsed.
 */

/** @type {(field: Field, error?: string) => Child} */
export function createField({ title, options, parse: _parse, ...attributes }, error) {
  const optionElements = options?.map(([value, text]) =>
    createElement(
      "option",
      /** @type {object} */ ({ key: value, value, defaultSelected: value === attributes.defaultValue }),
      text,
    ),
  );
  const common = { name: attributes.name, required: attributes.required, "aria-label": title };
  const control = options
    ? createElement("select", common, optionElements)
    : createElement("input", /** @type {object} */ ({ ...common, ...attributes, "aria-invalid": Boolean(error) }));
  return createElement("label", { key: attributes.name }, title, control, createFieldError(error));
}

/** @type {(form: HTMLFormElement, fields: Field[]) => FieldValues & {errors: Record<string, string>}} */
export function readFields(form, fields) {
  const data = new FormData(form);
  /** @type {ReturnType<typeof readFields>} */
  const result = { texts: {}, values: {}, errors: {} };
  for (const { name, required, parse = String } of fields) {
    const text = String(data.get(name) ?? "").trim();
    if (!text && required) result.errors[name] = "Fill in this field.";
    if (!text) continue;
    result.texts[name] = text;
    try {
      result.values[name] = parse(text);
    } catch (error) {
      result.errors[name] = /** @type {Error} */ (error).message;
    }
  }
  return result;
}

/** @type {(required: boolean) => Field[]} */
export function listPeriodFields(required) {
  const suffix = required ? "" : " (optional)";
  return [
    { name: "from", title: `From${suffix}`, type: "datetime-local", required },
    { name: "to", title: `To${suffix}`, type: "datetime-local", required },
  ];
}
