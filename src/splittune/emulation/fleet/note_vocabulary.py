# ruff: noqa: RUF001
"""Word lists of the pick-note generator. Alternatives are separated by `|`."""

from dataclasses import dataclass


@dataclass(frozen=True, kw_only=True)
class Language:
    name: str
    site_weight: int  # Relative share of sites that use the language.
    items: str
    locations: str
    levels: str
    units: str
    quantities: str  # Templates with the fields picked, ordered and unit.
    incidents: tuple[tuple[str, str], ...]  # (problem, action taken), most frequent first.
    remarks: str
    separators: str = ", | - |; |. | / "


LANGUAGES = (
    Language(
        name="English",
        site_weight=11,
        items="stretch film|copy paper|dog kibble|olive oil|led bulbs|nitrile gloves|cat litter|kitchen roll|"
        "bleach|engine oil|basmati rice|baby wipes|cable ties|coffee beans|AA batteries|shampoo|masking tape|"
        "white spirit|garden hose|bin liners|hand soap|tinned tuna|toner cartridges|sparkling water|"
        "drill bits|yoga mats|phone chargers|dishwasher tablets|bird seed|wood screws|dust masks|"
        "extension leads|oat milk|tomato paste|frying pans|bath towels|brake pads|wiper blades|tea lights|"
        "light switches|peanut butter|frozen peas|laundry powder|safety boots|paint rollers|green tea",
        locations="aisle|location|bin|slot|rack|bay",
        levels="level|shelf|tier",
        units="cases|each|units|cartons|pieces|packs",
        quantities="picked {picked} of {ordered} {unit}|got {picked} out of {ordered} {unit}|"
        "{picked}/{ordered} {unit}|needed {ordered} {unit} found {picked}|quantity {picked} not {ordered}",
        incidents=(
            (
                "short pick|not enough stock|slot empty|ran out|quantity short",
                "replenishment requested|called forklift|took rest from overflow|"
                "backordered|waiting on refill",
            ),
            (
                "carton crushed|box damaged|outer torn|dented by forks|seal broken",
                "moved to damages|left in quality cage|repacked|written off|photo sent to supervisor",
            ),
            (
                "barcode will not scan|label missing|label unreadable|scan failed|two labels on box",
                "keyed by hand|label reprinted|manual entry|scanned inner pack|checked against paperwork",
            ),
            (
                "wrong item in slot|mixed stock|put away in wrong location|wrong size|wrong colour",
                "told inventory|count requested|flagged for audit|moved to correct slot|tagged",
            ),
            (
                "leaking|wet carton|spill on floor|lid loose|strong smell",
                "called cleanup|coned off|spill kit used|bagged and removed|aisle closed",
            ),
            (
                "expired lot|out of date|date too short|recalled batch|no date printed",
                "took newer lot|put on hold|sent to returns|batch blocked|swapped lot",
            ),
            (
                "pallet blocking access|too high to reach|load leaning|wrap not cut|beam bent",
                "skipped for now|used ladder|asked for reach truck|reported to maintenance|restacked",
            ),
        ),
        remarks="second time this week|customer order is urgent|please check before next shift|"
        "same problem yesterday|system still shows stock|supervisor knows|truck leaves soon|"
        "rest of pallet looks fine|came in like this from receiving|more on the top rack|"
        "lighting is bad here|will come back after break",
    ),
    Language(
        name="Spanish",
        site_weight=3,
        items="aceite de oliva|papel de cocina|guantes|arroz|pilas|detergente|café molido|"
        "tornillos|bombillas|"
        "agua mineral|pañales|cinta adhesiva|atún en lata|lejía",
        locations="pasillo|ubicación|hueco",
        levels="nivel|altura",
        units="cajas|unidades|bultos",
        quantities="recogidas {picked} de {ordered} {unit}|{picked}/{ordered} {unit}|"
        "solo hay {picked} {unit}",
        incidents=(
            ("falta mercancía|hueco vacío|sin existencias", "reposición pedida|aviso al carretillero"),
            ("caja aplastada|embalaje roto|caja mojada", "apartado para calidad|llevado a roturas"),
            ("no lee el código|etiqueta ilegible|sin etiqueta", "tecleado a mano|etiqueta reimpresa"),
            ("producto equivocado|lote caducado", "avisado inventario|lote bloqueado"),
        ),
        remarks="pedido urgente|ayer pasó lo mismo|revisar en el próximo turno|el encargado ya lo sabe",
    ),
    Language(
        name="German",
        site_weight=2,
        items="Kopierpapier|Olivenöl|Handschuhe|Batterien|Waschpulver|Kaffeebohnen|Schrauben|Glühbirnen|"
        "Mineralwasser|Klebeband|Müllbeutel|Katzenstreu|Spülmittel|Kabelbinder",
        locations="Gang|Fach|Regal",
        levels="Ebene|Boden",
        units="Stück|Kartons|Gebinde",
        quantities="{picked} von {ordered} {unit} entnommen|{picked}/{ordered} {unit}|nur {picked} {unit} da",
        incidents=(
            ("Fehlmenge|Fach leer|Bestand reicht nicht", "Nachschub angefordert|Stapler gerufen"),
            ("Karton beschädigt|Verpackung offen|Ware nass", "ins Sperrlager gebracht|neu verpackt"),
            ("Etikett fehlt|Barcode nicht lesbar", "von Hand eingegeben|Etikett nachgedruckt"),
            ("falscher Artikel|Charge abgelaufen", "Zählung beantragt|Charge gesperrt"),
        ),
        remarks="Auftrag eilt|gestern auch schon|bitte vor der Spätschicht prüfen|"
        "Schichtleiter weiß Bescheid",
    ),
    Language(
        name="Ukrainian",
        site_weight=2,
        items="папір|олія|рукавички|батарейки|пральний порошок|кава|шурупи|лампочки|вода|скотч|рис|мило",
        locations="ряд|комірка|стелаж",
        levels="ярус|полиця",
        units="штук|коробок",
        quantities="зібрано {picked} з {ordered} {unit}|{picked}/{ordered} {unit}",
        incidents=(
            ("нестача|комірка порожня", "замовлено поповнення|викликано навантажувач"),
            ("коробка пошкоджена|упаковка мокра", "відкладено в брак|перепаковано"),
            ("код не сканується|немає етикетки", "введено вручну|етикетку надруковано"),
        ),
        remarks="термінове замовлення|вчора було те саме|бригадир знає",
    ),
    Language(
        name="Chinese",
        site_weight=1,
        items="复印纸|橄榄油|手套|电池|洗衣粉|咖啡|螺丝|灯泡|矿泉水|胶带|大米|香皂",
        locations="通道|货位",
        levels="层|货架",
        units="箱|件",
        quantities="应拣{ordered}{unit}实拣{picked}{unit}|{picked}/{ordered}{unit}",
        incidents=(
            ("缺货|货位已空", "已申请补货|已叫叉车"),
            ("外箱破损|包装受潮", "已移至次品区|已重新包装"),
            ("条码扫不出|没有标签", "手动输入|已补打标签"),
        ),
        remarks="订单加急|昨天也一样|已通知主管",
        separators="，|；| ",
    ),
    Language(
        name="Arabic",
        site_weight=1,
        items="ورق|زيت زيتون|قفازات|بطاريات|مسحوق غسيل|قهوة|براغي|مصابيح|مياه|شريط لاصق|أرز|صابون",
        locations="ممر|موقع",
        levels="رف|مستوى",
        units="كرتون|قطعة",
        quantities="تم سحب {picked} من {ordered} {unit}|{picked}/{ordered} {unit}",
        incidents=(
            ("الكمية ناقصة|الموقع فارغ", "تم طلب التعبئة|تم طلب الرافعة"),
            ("الكرتون تالف|العبوة مبللة", "نقل إلى التوالف|أعيد التغليف"),
            ("الرمز لا يقرأ|لا يوجد ملصق", "إدخال يدوي|طبع ملصق جديد"),
        ),
        remarks="طلب عاجل|نفس المشكلة أمس|تم إبلاغ المشرف",
        separators="، | - ",
    ),
)

_ABBREVIATION_PAIRS = (
    "replenishment=replen|requested=req|damaged=dmg|damages=dmgs|quantity=qty|"
    "location=loc|"
    "level=lvl|cases=cs|each=ea|cartons=ctns|carton=ctn|pieces=pcs|packs=pks|pallet=plt|supervisor=supv|"
    "inventory=inv|label=lbl|barcode=bc|picked=pkd|expired=exp|returns=rtns|customer=cust|please=pls|"
    "check=chk|before=b4|receiving=recv|maintenance=maint|quality=QA|forklift=FLT|yesterday=yday|"
    "system=sys|missing=msng|moved=mvd|ubicación=ubic|unidades=uds|reposición=repo|etiqueta=etiq|"
    "pasillo=pas|Stück=Stk|Kartons=Krt|beschädigt=besch.|Artikel=Art.|штук=шт|коробок=кор"
)
ABBREVIATIONS = dict(pair.split("=") for pair in _ABBREVIATION_PAIRS.split("|"))
